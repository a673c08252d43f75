# CSV import, backup and restore

## Repeatable imports

An interrupted import must be safe to run again. A progress file can disagree with the cluster after a
power loss, and a plain upsert would overwrite balances that have changed since. So each row is an upsert
that skips an identical row and aborts on a different one. A failed batch is halved until the bad row is
alone, which also works for errors that name no operation. Restore uses the same loader.

## Speed

500,000 `telco` subscribers (1.97 GB of CSV, in memory) on 24 nodes. Other work kept the 32-core machine
saturated in all but the last import, so compare CPU times.

| Import, each including the previous | Seconds | Importer µs of CPU per row | Servers µs of CPU per row |
|---|---|---|---|
| 8 parser threads, batches of 128 rows | 5.3, 5.3 | 20 to 22 | not measured |
| 16 threads, which also read the file | 6.2, 6.6, 7.1 | 23 to 25 | 101 |
| Batches of 512 rows | 8.5, 8.4, 8.3, 6.0, 5.9, 3.1 | 21 to 23 | 50 to 62 |

The last run loaded 224,000 rows/s in its first two seconds, and 161,000 rows/s from start to exit.
`bench load` took 2.5 to 6.4 s for the same rows, the export 2.8 to 3.5 s, the backup with verification
and without a rate limit 2.3 to 2.6 s, and the restore 4.4 to 4.9 s.

- libcsv takes half of the importer's CPU time, so one thread could not reach 100,000 rows/s. The file is
  split at line ends that follow an even number of quotes, and the chunks are parsed in parallel.
- The loading thread looked like the limit. Moving the reads away cut its share of the CPU time from 24%
  to 18%, and did not shorten the runs.
- The comparison with the stored row looked expensive, but `--on-conflict skip` cost the servers as much.
- The real cost was the unique key: each batch commits in all 24 partitions. Larger batches spread that.

## Input forms

Of 72 rewritten forms of one small file, none was misread silently. Two ordinary ones were rejected at
first: a file that quotes every field, including empty numbers, and a file with an extra column, for which
`--ignore-columns` exists now. Digit grouping, title rows and local times without a zone are rejected with
their line instead of being guessed.
