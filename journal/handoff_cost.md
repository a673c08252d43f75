# The cost of a handoff

## Problem

`charging` cost the workers 11 µs in `transaction_benchmark`, and needs about 5 ([request_path_cost.md](request_path_cost.md)). It wrote 680 bytes
to disk for each transaction, and may write 500. A call-graph profile divided the workers' time as follows.

| Part | Share |
|---|---|
| Binding, executing and fetching rows | 28% |
| Coordination and its messages | 26% |
| Prepares, decisions, outcomes, undo and trimming, on both replicas | 22% |
| Changing rows | 14% |
| Replication | 10% |

This page is about the second and third parts. **The time target is not met.** The disk target is met only while decisions end within a few milliseconds.

## Each change alone

Identical runs on one idle virtual machine took 9 to 15 µs. So two to four versions, built with `-O2`, shared one CPU, on each of four CPUs, with
60,000 or 100,000 subscribers. The time is the change of the workers' median for the `charging` mix.

| Change | Time | Other effects |
|---|---|---|
| Prepares and decisions in log order, ended by LSN; one decode on a backup; the disk omits obsolete records. These were measured only together, and with a codec that merges nested fields | -8%; compression -35% | 1.8 allocations instead of 5.8; 498 disk bytes instead of 681 |
| Pooled attempts, a request that is copied only if it outlives its poll, one binding at the home, a flat `Handoff` | -2.5% | 47 fewer frame bytes |
| One prefetch window for steps, votes, handoffs and decisions | -5.1% | With the previous and the next row, `transfer_credit` -14% |
| The headers of queued replies apart from their frames | -1.4% | |
| Reads, and small writes of one partition, are dependent | Not measured | `read_balances` +3%, `lease_address` -13%, `release_address` -11%, all near the noise. One allocation instead of 3.5 to 5.8; 15% to 34% more frame bytes |
| No LSNs on disk; decisions are obsolete one batch sooner | -0.6% | 463 disk bytes instead of 495 |
| Prefetch the tails of queues, and write their entries in place | -2.1% | |
| GCC clears and copies structs with vector instructions instead of `rep` | -5.1%, -4.1% | `telco` 0%. Library calls without SLP vectorization gained 3.8% |

These multiply to -22%. The next table also includes the executor's changes of the same period, and compression has moved from the log thread to the
workers. It has three alternating runs of `transaction_benchmark --workload charging --type mix --subscribers 200000`, with 0.2% steal time.

| For each transaction | Before | After |
|---|---|---|
| Workers, µs | 9.07, 14.04, 14.65 | 7.92, 10.12, 12.02 |
| Log thread, µs | 1.66, 2.14, 2.38 | 0.21, 0.26, 0.31 |
| Allocations | 5.8 | 1.9 |
| Disk bytes | 671 | 462 to 469 |

## Disk bytes

| Option | Verdict |
|---|---|
| Keep the parameters in the prepare, and let the decision refer to them | Not built. The state is logged once, but by my count all three records together still exceed 500 bytes |
| Varints for IDs and epochs | Not built. It needs a conversion of the old formats, and those fields now hardly reach the disk |
| No compression | Not built. I counted about 530 bytes with the densest headers |
| **Omit prepares, decisions and replies that have become obsolete** | Chosen. It also cuts `telco` from 120 to 96 bytes |

| Setup | Disk bytes |
|---|---|
| Microbenchmark, 4 nodes | 462 |
| 24 nodes with 2 and with 12 partitions for each worker, 30,000 subscribers | 524, 384 |
| Four real nodes on a busy machine at 60,000 tx/s | 496 |
| The same at 160,000 tx/s: with a p99 of 2.3 ms, with a fifth of the requests late, and with a median of 53 ms | 492, 608, 796 |
| The same with `log_entry_bytes` of 256 KiB. Both runs were overloaded, so they show nothing about that setting | 654, 892 |

A record that is still open when its entry is written stays whole, so the volume grows with the latency.

The resolve record of formats 1 and 2 names its prepare by ID. It remains a record type of the engine: a sealed log can hold one whose prepare is only on
another node's disk, so no conversion of files can find the LSN.

## Planned transactions

Their reads had three protocols: one round, a second evaluation, and locks. Only the last remains. The whole family cannot go: its limits apply to
each partition, so the dependent executor would refuse requests that 0.2.0 accepts ([large_writes.md](large_writes.md)). In a trial, dependent writes of
several partitions also locked the hot row that the client had made the home, and made readers wait for columns that do not change. The time that wide
writes would lose was therefore not measured.

## Failures and wrong guesses

- I took a close record for the only point to which a recovery returns. The seal of an offline group is another, and a prepare that is missing there
  would lose a write. One seed in 3,000 showed replicas with different decisions. Nothing is now omitted across a term start, and the state enforces
  that however late an entry is written.
- Replay skipped the forget records of lost epochs, so only the replica that had omitted a decision lacked it. Two seeds in 1,000 failed.
- A dependent read executes again on the home's current rows, so a hot home row would have cost `read_balances` a second round. It now copies those rows, for 5%.
- My first version gave every large read shared locks, which blocked small writes. Only a read beyond the dependent limits takes them at once.
- The earlier trial of a prefetch window gained nothing, probably because it lacked the decisions. The initiator's row has left the cache when they arrive.
- I expected the new tables to halve their part. Much of it is stores to cold memory, and the stall moves to the next load that cannot be forwarded.

## What remains

The workers execute about 44,500 instructions for each transaction under callgrind, with compression; before, they and the log thread's compression took 59,800.

| Part | Instructions |
|---|---|
| Executions, with the home's prediction | 11,600 |
| Applying records, on both replicas | 7,600 |
| Trimming and compression | 6,700 |
| The initiator's prepare and handoff, of which applying is counted above | 3,900 |
| Binding and prefetching requests | 1,400 |

A handoff still logs three records on two replicas each, sends the state over seven links, allocates two transaction objects and one request, and has its own
acknowledgement. The last costs about 1.5% of the time. Halving the total needs fewer records, such as a prepare that is not logged, and so a new takeover protocol.
[handoff_minimum.md](handoff_minimum.md) continues from here.
