# The cost of the request path, measured without sockets

## Problem

A model of the packets says that a million `charging` transactions a second need 9 µs of user time in the nodes, and five million
of `telco` 2.2 µs. The earlier microbenchmark had no handoff, no log and only rows in the cache, and a cluster on a shared machine
cannot resolve a change of 2%. `transaction_benchmark` ([description](../docs/benchmarks.md#transactions-without-sockets)) runs the real
actors, client and drivers on one thread. **The targets are not met:** the changes below gain about a sixth for `charging`, and
nothing measurable for `telco`.

## Results

A quiet machine with 32 virtual AMD EPYC CPUs, `-O3` with link-time optimization and no profile, three alternating runs. "After" has the
first seven changes below, and the host delayed its second run.

| For each transaction | Before | After |
|---|---|---|
| Workers, µs: `telco` | 2.67, 2.76, 2.83 | 2.72, 4.13, 2.47 |
| `charging` | 12.43, 12.13, 13.19 | 10.95, 13.85, 10.98 |
| `policy` | 6.17, 6.28, 6.24 | 5.89, 6.94, 5.53 |
| Log thread, µs: `charging` | 1.79, 1.75, 1.81 | 1.73, 1.91, 1.72 |
| User time of 24 nodes at 500,000 `charging` tx/s, µs | 30.8, 29.6, 35.4 | 26.5, 28.9, 25.8 |

A node in the cluster needs about twice the microbenchmark's time for `charging`. The cause was not isolated. It shares its core with
another thread, the kernel runs for half of the time and evicts its code and data, and it writes checkpoints.

## Roofline

An estimate for today's messages and log, in µs for each transaction on a core of its own. The instruction counts are guesses at what
one decode, one execution and two applications need; the other inputs are measured.

| Part | Basis | `charging` | `telco` |
|---|---|---|---|
| Rows | 61 ns for a prefetched miss, two for each row at each replica | 0.5 | 0.3 |
| Writing frames and log once | 4 GB/s for memory outside the cache | 0.9 | 0.2 |
| LZ4 | About 1 ns for each byte | 1.2 | 0.3 |
| Instructions | 15,000 and 4,000, at 6 for each ns. The workers execute 50,000 and 13,600 | 2.5 | 0.7 |
| Sum | | 5.1 | 1.5 |

With the cluster's factor of two, even this misses 9 µs. That target also needs fewer records, frames and bytes.

## Each change alone

Separate runs on the busy machine differed by a factor of three. So the versions, built with `-O2`, ran at the same time on one CPU, on
each of five CPUs. The time is the median ratio of the workers' CPU times, and under 1% is noise. Callgrind counted the workers'
instructions, which were 59,800 at first. Both are for the `charging` mix unless a type is named.

| Change | Instructions | Time | Kept |
|---|---|---|---|
| Results stay decoded for later operations; integer operators skip the type dispatch | -6.7% | -0.8% | Yes |
| Prepares: no bytewise copies, no atomic counts, and a lock table that shrinks after a load | -3.8% | -1.8% | Yes |
| Prefetch the log where it is appended and trimmed; one copy less in the log thread | 0 | -3.1%; log thread -4.6% | Yes |
| One bounds check for a run of fixed-size fields; two prepare locations inline | -1.6% | -0.3% | Yes; 1.5 fewer allocations |
| A remote write does not fetch the trailing strings that nothing reads | +0.4% | -0.9%; `transfer_credit` -5.5% | Yes; a transfer sends 1,480 bytes instead of 4,450 |
| A prediction ends once it has named all rows | -2.1% | -0.5% | Yes |
| Guards and loops on local rows need no coordinator | 0 | `guarded_debit` -14% | Yes |
| Common subexpressions are evaluated once for each row | -2.6% | -1.2% | Yes |
| A hash index beside the B-tree of a reference table | -0.4% | -2.0% | Yes |
| Backups do not index locks | -0.5% | -1.1% | Yes |
| The handoffs and votes of an iteration run together, in one prefetch window | | -0.2%; +3.0% with 250,000 devices | No |
| The tables of decisions shrink after a burst | 0 | -0.2% | No |
| Prefetch the buffer of a log entry | 0 | +1.0% | No |
| Route a parameter once for all operations that it keys | 0 | +0.3%; `consume_bundles` +0.1% | No |
| jemalloc with `thp:always` | | -5.7%, including first touches | No; its memory use and its stalls are not measured |

## Disk bytes

The two replicas of a `charging` transaction log 1,130 bytes after trimming, and LZ4 makes 670 of them. About 310 are the random states
and keys. The guess was that values logged twice explain the rest. They do not: 97% of the decisions are trimmed in time.

| Record | Count for each transaction | Mean size | Compressed bytes that its removal saves |
|---|---|---|---|
| Resolve | 1.66 | 375 | 364 |
| Prepare | 1.66 | 137 | 98 |
| Decision, trimmed | 1.38 | 109 | 87 |
| Outcome | 0.17 | 400 | 48 |
| Forget decisions | 0.08 | 337 | 11 |
| Decision, not trimmed | 0.04 | 490 | 8 |

| On the same entries | Bytes | µs of compression |
|---|---|---|
| LZ4 with acceleration 1, 4 (today), 8 | 658, 671, 687 | 1.6, 1.2, 1.0 |
| Without the term and LSN of each record | 642 | 1.1 |
| And grouped by type and size | 628 | 1.1 |
| Zstandard level -1, 1 | 533, 527 | 3.3, 4.4 |

None reaches 500 bytes, so the format is unchanged. That needs smaller records: an attempt ID appears in four of them, and a retained
reply includes the results that only later operations used.

## Failures and wrong guesses

- Instructions predict time badly. The largest cut of instructions gained under 1%, and the largest gain cut none.
- Omitting unread strings stored unrelated memory at first. A write stores each unfetched column that counts as assigned, and a
  conflicting upsert counted all columns, as did any column from the 64th on for those that share its bit. The simulator and the
  differential tests passed. `WriterFetchDifferentialTest` now fails with either fault.
- The first version started no thread, so the C++ library skipped the atomic instructions that a server executes.

## What remains

- In the cluster, LZ4 and `memmove` each take about 9% of the user time. No other function exceeds 4%.
- Six partitions for each worker cost 24% more than one (`telco`, `--groups 6`), and 2,000 instructions. They have more replication
  frames, and each iteration polls every partition: its log trimming, its report and its membership checks.
- A handoff still executes twice, logs three records and allocates five times. A primary decodes each record that it has just encoded,
  and a backup decodes it twice.
