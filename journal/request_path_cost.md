# The cost of the request path, measured without sockets

## Problem

A model of the packets says that a million `charging` transactions a second need 9 µs of user time in the nodes, and five million
of `telco` 2.2 µs. The earlier microbenchmark had no handoff, no log and only rows in the cache, and a cluster on a shared machine
cannot resolve a change of 2%. `transaction_benchmark` ([description](../docs/design/benchmarks.md#transactions-without-sockets)) runs the real
actors, client and drivers on one thread. **The targets are not met:** the changes below gain about 15% for `charging`, and
at most 10% for `telco`.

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

All ten changes, in one run of 200,000 subscribers at `-O2`, with both versions on one CPU of a busy machine. Differences of single
types below about a fifth are noise there.

| Type | Workers before, µs | Workers after, µs | Log, µs | Client, µs | Allocations | Frames | Frame bytes | Disk bytes |
|---|---|---|---|---|---|---|---|---|
| **`telco`** | 2.29 | 2.07 | 0.29 | 0.76 | 0.33 | 3.03 | 687 | 123 |
| `route_call` | 0.69 | 0.69 | 0.01 | 0.75 | 0.01 | 2.72 | 293 | 4 |
| `get_profile` | 0.85 | 0.84 | 0.01 | 0.74 | 0.01 | 2.21 | 2192 | 4 |
| `update_location` | 1.58 | 1.49 | 0.17 | 0.46 | 0.03 | 2.41 | 371 | 93 |
| `reserve_credit` | 4.50 | 4.26 | 0.39 | 0.61 | 0.04 | 2.41 | 360 | 142 |
| `settle_call` | 3.31 | 3.09 | 0.34 | 0.47 | 0.03 | 2.41 | 322 | 113 |
| `transfer_credit` | 10.35 | 7.04 | 0.88 | 0.72 | 6.00 | 4.42 | 1485 | 294 |
| `update_profile` | 3.98 | 4.37 | 2.18 | 1.29 | 0.44 | 2.44 | 4019 | 3943 |
| `read_balances` | 3.18 | 2.69 | 0.01 | 0.63 | 5.27 | 3.93 | 591 | 4 |
| **`charging`** | 13.33 | 11.32 | 1.54 | 1.31 | 5.82 | 4.90 | 2696 | 671 |
| `start_session` | 27.22 | 24.51 | 2.48 | 2.02 | 8.68 | 6.83 | 3881 | 1040 |
| `update_session` | 15.50 | 13.00 | 1.78 | 1.55 | 6.14 | 4.39 | 3290 | 904 |
| `end_session` | 15.51 | 14.24 | 1.64 | 1.38 | 7.87 | 4.43 | 2562 | 507 |
| `get_balance` | 3.25 | 4.08 | 0.01 | 0.96 | 1.08 | 4.97 | 561 | 5 |
| `route_forwarded_call` | 2.29 | 2.32 | 0.01 | 0.87 | 1.08 | 3.09 | 286 | 4 |
| **`policy`** | 6.10 | 5.57 | 0.84 | 1.01 | 3.69 | 3.52 | 892 | 544 |
| `guarded_debit` | 2.07 | 1.70 | 0.21 | 0.78 | 0.03 | 2.41 | 292 | 76 |
| `consume_bundles` | 6.53 | 5.66 | 0.33 | 1.10 | 0.02 | 2.41 | 434 | 98 |
| `replace_state` | 2.79 | 2.71 | 1.22 | 1.09 | 0.18 | 2.42 | 2247 | 2191 |
| `lease_address` | 7.47 | 7.15 | 0.71 | 0.54 | 9.20 | 5.29 | 723 | 213 |
| `release_address` | 7.92 | 8.30 | 0.72 | 0.77 | 9.20 | 5.29 | 689 | 198 |

A node in the cluster needs about twice the microbenchmark's time for `charging`. [log_thread.md](log_thread.md) has the likely causes.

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
| jemalloc with `thp:always` | | -5.7%, including first touches | No; [a cluster gains nothing](log_thread.md) |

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
- Six partitions for each worker cost 24% more than one (`telco`, `--groups 6`), and 2,000 instructions. See
  [replication_streams.md](replication_streams.md#the-cost-of-more-partitions).
- A handoff still executes twice, logs three records and allocates five times. A primary decodes each record that it has just encoded,
  and a backup decodes it twice. [handoff_cost.md](handoff_cost.md) continues from here.
