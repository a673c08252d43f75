# Indexes and ranges

## Problem

"The subscribers of this account" was a snapshot scan: 100 ms on a one-row table, and impossible in a transaction.

## Partition-local against global

| | Local (chosen) | Global |
|---|---|---|
| Structure | A B-tree in each replica, derived from its rows | A hidden table, partitioned by the first column |
| Write to an indexed column | One partition, no more log | Two-phase commit with one or two more partitions |
| Lookup | Every partition | The entry's partition, then those of the rows |
| Range over the first column | Works | Needs every partition, or range partitioning |
| Column with few values | Spread evenly | A hot partition |
| Build | Each replica by itself | A transaction for each batch of rows |

The global design was measured as what it would execute, not as an engine feature: `index_benchmark` keeps a second
table partitioned by the column, and maintains and follows it within one request.

`scripts/benchmark_indexes.sh` at 794f499: 32 cores, 24 nodes, 24 partitions, 2 million rows, range of six runs.

| | Local | Global |
|---|---|---|
| Lookup of 10 rows, p50 | 0.72 to 0.89 ms | 0.46 to 0.84 ms |
| Lookups a second, 256 calls in flight | 49,000 to 56,000 | 76,000 to 97,000 |
| Update of the indexed column, p50 | 0.24 to 0.30 ms | 0.62 to 0.77 ms |
| Such updates a second | 327,000 to 526,000 | 159,000 to 194,000 |

Updates of another column ran at 350,000 to 511,000 a second, and at 357,000 to 504,000 without an index. A lookup costs
about 4 µs of worker time for each partition, and the default for 24 workers has since become 144 partitions.

The stock schemas index timestamps for expiry, and write indexed columns with almost every request. That decided it. A
unique key stays global, because it must.

## Serializability

- A version for the whole table would make every optimistic range conflict with every write. A hash of the rows misses
  a row that enters and leaves between a read and its validation. So each entry keeps the version of the last removal
  from the gap before it. A replica from a snapshot has no such history, and uses the highest version that it loaded.
- A table lock would have put an intention lock on every write. Instead prepares list their ranges, and a write looks
  at them only while one exists.
- The first design had each partition evaluate the operation and the home merge partial results. Dependent transactions
  arrived at the same time, and a range became one more kind of fetch. That made limits on writes, `expect_result` and
  loops over a range work without further code. The price is that conditions are not pushed to the partitions.
- Of 50 simulator seeds, 29 fail if ranges ignore prepared writes, 13 if writes ignore prepared ranges, and 26 without
  gap versions.

## What the first measurements and seeds found

| Symptom (24 nodes, 24 partitions, 794f499) | Cause | Change |
|---|---|---|
| 1,000 rows beside 256 writers took 0.8 to 8.8 s, with timeouts | The range waited for a moment without a prepared write. Six nodes had shown 37 ms, and I had concluded that no rule was needed | Decline a prepare that would delay an older waiting range |
| `telco` had p99 24 to 38 ms during a build of 0.5 s | 512 rows of each replica in every poll | 64 rows every 0.4 ms for each worker |
| A ready unique key lacked an entry, in about one seed of 1,000 | A cluster recovery undid batches of the backfill, and the client went on | Wait for durability, and start again in a new generation |

With the first change, the same range took 44 ms on six nodes of a busy machine. Neither that nor the paced build has been
measured again on 24 nodes. A unique key took 20 to 32 s for 2 million rows; the worst interval of `telco` at 250,000
requests a second had p99 5.0 to 9.3 ms and no errors.
