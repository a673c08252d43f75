# The standby's first measurements

## Problem

No target of the standby had a measurement. `benchmarks/standby.py` gives each site a network namespace and half of the cores, with a delay line between them.
All figures here are from the check build on a host at a load of 60 to 280, most of them on ten reserved cores, with one disk for both sites. They are single short runs.
[The performance page](../docs/performance.md#standby-site-and-subscriptions) has those at the reference rate.

## What broke

| Case | Result | Cause | Change | Afterwards |
|---|---|---|---|---|
| First copy of 65 MB through 20 Mbit/s | Not complete after 100 s | A reply of 1 MiB took over 3 s. The follower discarded it and asked again, which added load | The timeout is four times the recent silence, and doubles with each late reply, up to 60 s | 55 s. The first replies are still sent twice, so the link carried 129 MB |
| Switchover at 40 ms, `charging` at 40,000 tx/s on 2 nodes | 552, 6,736 and 7,414 requests failed in three runs | A new generation invalidates the client's catalog. Its fetch waited 400 ms behind the resent backlog, and all new calls counted against the limit of one partition | The fetch passes the send window. Calls without a partition share the limits of all | None in that direction in two runs, at a load of 280. One of the two switchovers back overloaded the cluster: 41,117 refusals, and a stall of 3.0 s |
| `cluster finalize` before the standby is upgraded | Found in the code | The standby read records of a version that it does not support, and would have been promoted with that active version | The reader refuses it, and it keeps the last view that it supports | Tested in `test_standby.py` |
| Link volume, both replicas | `telco` 190 to 200 B/tx, `charging` 750 | The reader sent decoded records | It compresses each reply like a log entry | 90 to 106, and 520 to 580 |

A paused standby stopped no commit with `checkpoint_log_bytes = 24MiB` either: two workers, 25,000 tx/s, a pause of 8 s, no error and a longest request of 55 ms.

For the slow link, a reply size that follows the throughput would avoid the repeated replies, but one large record would still exceed a constant timeout.
Accepting late replies is unsafe for base images, because a repeated request can move the cursor to another checkpoint.

## Where the time goes

**A switchover at 40 ms** stalled clients for 650 ms until the first commit: 240 ms until the last epoch was known to be protected, 90 ms for the promotion with its two
rounds of fences, and 320 ms in the client, which stayed at the old site. It learns the view, connects, fetches the catalog and resolves its open writes in turn.

**The primary's other threads than workers** take 4 to 5 µs for each transaction without a standby, and 9 to 14 with one, at 10,400 tx/s for each worker. The profile is flat: wake-ups, direct reads, and
decoding and encoding of deltas, at 1 to 2% each. Each partition is read in each epoch, with an `open`, a read of the segment header and one of the entries.

- Wrong guess: that each partition's read scans the entries of all others. A node read 2.4 times what it wrote, the verification of checkpoints included.
- Each read also decoded the previous entry again, to compare a term. It no longer does; the noise of the host hid the gain (11.9 and 13.4 µs before, 10.8 after).

## On a quiet machine

```sh
scripts/benchmark_standby.sh --nodes 12 --subscribers 500000 --workload WORKLOAD --round-trip-ms 40 --measure \
  latency latency latency switchover switchover switchover protection protection protection
```

One AMD EPYC machine with 32 cores and one disk, 16 cores for each site, 125,000 tx/s, a release build without a profile, runs of 30 s. A time limit ended both commands
in their third `protection` trial, so the final `bench verify` did not run. The ledger check of each switchover passed.

| Figure | Target | `telco` | `charging` |
|---|---|---|---|
| Request p99 without a standby and a consumer, ms | | 0.83, 0.82, 0.83 | 1.54, 1.58, 1.64 |
| With both | +10% | 0.86, **0.91**, 0.86 | **2.21, 2.21, 2.29** |
| CPU time of the nodes' other threads than workers, µs/tx, without / with | | 3.3 / 5.0 to 5.6 | 4.1 to 4.4 / 9.2 to 9.6 |
| Time until protected, p99, ms | 400 | 216, 216 | 214, 349 |
| Longest request of each switchover, s; none failed | 2 | 1.02, 1.12, 0.91, 0.92, 1.01, 1.09 | 1.29, 1.26, 1.77, 1.25, 1.51, 1.11 |
| From the end of an epoch to the consumer's last line, p99, s | 0.6 | **3.1, 3.1, 3.1** | **3.5, 4.3, 4.2** |

The last row was a bug. `subscription read` waited for its acknowledgement after each epoch, and that round trip was longer than the epoch. Once it was a second behind, the nodes
also read its log from their disks, so the first three rows include that. With acknowledgements in the background, and `--measure latency latency latency protection`, `bench verify` passed:

| Figure | Target | `telco` | `charging` |
|---|---|---|---|
| Request p99 without a standby and a consumer, ms | | 0.85, 0.80, 0.82 | 1.54, 1.57, 1.38 |
| With both | | 0.88, 0.95, 0.86 | 1.82, 1.93, 1.92 |
| Rise, % | 10 | 3, **20**, 5 | **18, 23, 39** |
| CPU time outside the workers, µs/tx, without / with | | 3.1 to 3.2 / 4.8 to 5.3 | 4.0 to 4.2 / 8.4 to 9.3 |
| The consumer's delay, p50 / p99, ms | p99 600 | 234 / 478, 402, 431 | 241 / 446, **955, 893** |
| Time until protected, p99, ms | 400 | 216 | 371 |

The delay includes the first epochs, which wait for the consumer's start. The cause of its two misses was not traced.

A profile of `charging` on two nodes has no single cost left: the control thread takes half of the time outside the workers, a third of it in `send`, which on one host includes the receiver's
side. Workers and the generator occupy most of a site's 16 cores, and all nodes answer their readers in the same millisecond of each epoch. That these bursts preempt workers is a guess.

## Next

- `charging` sends each byte of its log three times: to both replicas of the standby, and to the consumer. One reader for each group of the standby would save a third.
- A promotion after silence takes 4.5 s: 1 s to query the primary and 3.2 s for its lease.
