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

### Reaching 200,000 rows/s

The first full-size figure was 166,000 rows/s. A profile then showed 31 µs of importer CPU time for each row:
15 µs in `csv_parse`, and 7 µs on the loading thread, which shared the eight cores that the workers leave with 16
parser threads and started one of them for each MiB.

The table has the seconds for 2 million subscribers on 24 nodes, from start to exit, in alternating runs on an idle
32-core machine.

| Importer | Seconds | Importer CPU seconds |
|---|---|---|
| Unchanged, with the servers' new [allocator](memory_allocation.md) (fa395e0) | 10.2, 10.0, 9.8 | 59 to 60 |
| Chunks without quotes split by `memchr`; 4 MiB chunks; 8 threads (0c33127) | 7.6, 8.2, 7.2 | 15 to 17 |

The three changes were not timed separately. A chunk with a quote still goes through libcsv, and a test compares
both paths on all short texts. Chunks of 4 MiB made the kill test wait forever, because its pipe supplies less, so
pipes keep 1 MiB.

### One field syntax

libcsv is gone. Its strict mode rejects `5" phone`, its lenient mode also accepts text after a closing quote, and
neither is the syntax of `COPY`. `text/csv_field.cpp` reads both dialects and replaces the library, the `memchr` path
beside it and the gateway's parser. Chunks can no longer be cut by counting quotes, since a quote may be text; the
cutter looks at what precedes each one.

User CPU time for 500,000 rows, three runs on a busy machine:

| | 0.1.0 | Shared parser |
|---|---|---|
| Import, unquoted | 0.57 to 0.66 s | 0.76 to 0.80 s |
| Import, every field quoted | 1.15 to 1.28 s | 0.87 to 0.97 s |
| Export | 0.28 to 0.33 s | 0.34 to 0.44 s |

### One loader

`bench load` had its own inserter with eight threads and eight clients. One thread with the import's loader took
7.2 s for 2 million subscribers against 8.9 s (one run each), so the threads were never the limit. The nodes then
write 1.3 GB/s of redo log.

## Input forms

Of 72 rewritten forms of one small file, none was misread silently. Two ordinary ones were rejected at
first: a file that quotes every field, including empty numbers, and a file with an extra column, for which
`--ignore-columns` exists now. Digit grouping, title rows and local times without a zone are rejected with
their line instead of being guessed.

## Slow links

On 48 machines, of which ten carried only 10 to 20 MB/s, a load with default settings caused 270 views in 70 s and stored almost nothing. A loader kept two batches of 512 rows in flight for each of
384 partitions. Heartbeats waited behind them, and each suspension added the streams of two witnesses. Once the cluster refused writes, the client resent every batch five times a second: five loaders
sent 15 GB to store 2 GB.

| Option | Verdict |
|---|---|
| Timeouts of 0.5 to 2 s | Tried on the machines. The load still collapsed |
| The server refuses batches while its link is slow | Not built. They have crossed the link by then |
| The loader pings the control threads | Not built. It needs a connection to each, and a new call of the public API |
| **A window for each group that follows the batches' latency** | Chosen. Batches are halved to fit, down to 16 KiB, so that many loaders together stay within the limit |
| **Refused requests of low priority and at least 4 KiB back off from 50 ms to 2 s** | Chosen |

| Change, by itself | Case | Before | After |
|---|---|---|---|
| Window | 6 nodes, two of them with links of 10 MB/s; 10 loaders, 250,000 devices; one run | 22.9 s; both nodes suspended as unreachable | 17.7 s; both suspended for their slow links, and one once as silent |
| Backoff | Sends of one batch during 10 s of refusals, in a unit test | Over 50 | Under 25 |
| Both | 2 nodes, one with a link of 3 MB/s; 30,000 devices | The load failed: the durable epoch was 12 s old | It completes, with a queue below 0.4 s in three quarters of the samples or more |
| Both | 6 nodes on loopback, 500,000 devices, three alternating runs on a busy machine | 7.1, 5.3, 3.7 s | 4.0, 4.9, 3.7 s |

The window leaves a standing queue of 100 ms at the slowest link, so that node can still be suspended as slow. Its catch-up then fills the link again.

**A wrong guess: a batch's latency shows the queue of its group.** On 96 machines, 15 of them with 55 to 70% steal, the windows stayed at their minimum, and eight loaders stored 100 MB/s. A batch with a
unique key commits in all partitions, so it took 0.6 s whatever the window was. The sample is now the latency of a read of the batch's first key, which is sent just before it. Tables with generated keys
have no such key. They keep the batch's latency, with a window for every four partitions. The minimum window also doubled to 512 KiB; the two changes were not timed apart.

| One run each, with membership timeouts of 1 to 3 s | No window | The batch's latency | The read's latency |
|---|---|---|---|
| 12 nodes, four of them stopped for 55% of the time; 400,000 devices | 10.0 s | 15.8 s | 12.5 s |
| 6 nodes, two with links of 10 MB/s; 10 loaders; 250,000 devices | Over 50 s | 27.3 s | 26.7 s |
| ... the longest queue | 1,170 ms | 86 ms | 211 ms |
