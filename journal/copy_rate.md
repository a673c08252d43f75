# The copy rate

The default `copy_latency_budget` was not raised to the 600 µs tried below, because a 10 GB rejoin and the resizes were not timed with it.

## Problem

Each copy watched only its own partition, on the sender, and never fell below 128 MB/s. A resize ran dozens at once. Any
suspension or stalled learner cancelled a move, and the leader restarted it in the next view. The goals were 45 s, a p99 of 5 ms
(at most 1% late) and a stall of 50 ms for each step from 12 nodes to 24 and to 8, and a p99 of 2 ms in a rejoin of 10 GB.

## Resizing

One 32-core virtual machine, `-O2`, one run each. A cell is seconds, late requests and stall. Admission by delay arrived
between the first two rows of `charging`, so that step is not the rate's gain alone.

| `telco`, 250,000 tx/s | 12 to 24 | 24 to 8 |
|---|---|---|
| 0.2.0 (`-O3`) | 3.9, 6.6%, 200 ms | 5.4, 3.0%, 124 ms |
| One rate for each node, limited by sender and receiver | 9.2, 1.5%, 23 ms | 22, 1.2%, 62 ms |
| All changes below | 15, 0.22%, 16 ms | 25, 0.12%, 15 ms |

| `charging`, 150,000 tx/s | 12 to 24 | 24 to 8 |
|---|---|---|
| As in 0.2.0 | 3.4, 37%, 549 ms | 17, 73%, 5.3 s and 668,000 errors |
| One rate; short time slices and nice prefault threads | 9.7, 1.8%, 32 ms | 23, 26%, 436 ms |
| Also a budget of 250 µs, and nothing pinned | 10, 2.6%, 37 ms | 26, 4.0%, 79 ms |
| Instead only workers and control threads pinned; one move for each group | 19, 0.71%, 21 ms | 38, 0.77%, 26 ms |
| **Without the scheduler settings; moves get a third of the budget and minimum** | 14, 0.57%, 17 ms | 31, 0.28%, 32 ms |

Alternating with 0.2.0 on another machine, `charging` stalled 28 to 39 ms instead of 65 to 369 ms; `docs/placement.md` of commit 1446a4f has those runs.

The wrong guess was that a low rate suffices. At 32 MB/s the p99 was still 5 to 10 ms. A new huge page can take 7 ms on these
machines ([memory_allocation.md](memory_allocation.md)), and a local node's prefault and disk threads were pinned to its worker's
CPU. The eight nodes that remained kept one CPU each, and had 14% late requests without any copy.

| Each alone | `telco`, 12 to 24: late; stall | `telco`, 1.8 million tx/s, no fault: late |
|---|---|---|
| All threads on the worker's CPU | 1.6%; 24 ms | 0.58%, 0.21% |
| `SCHED_IDLE` for prefault threads | 0.95%; 71 ms | |
| Nice prefault threads, and slices of 500 µs for workers | 0.5%; 26 ms | 0.99%, 0.93%, with the next row |
| **Other threads on any CPU** | 0.74%; 28 ms | 0.04%, 0.04%, with nice |
| Nothing pinned | 1.4%; 18 ms | |

Steal time was 1 to 5% in the first column. Nice gained nothing once the threads were free (0.52% and 0.40% for `charging`).

## Rejoin

Two nodes at 21,000 tx/s, with 0.4 to 5 GB, one run each unless listed.

| Control | Rate | Worst p99, ms |
|---|---|---|
| Fixed | 128, 256, 384, 512, 1,024 MiB/s | 1.1, 1.8, 4.1, 4.1, 9.6 |
| +5% or -33% for each 10 ms; a running percentile as the baseline | 1 GB/s | 17, 11 |
| +2%, or at least -50% | 540 MB/s | 8.3 |
| The baseline from the last 64 windows; a budget of 250 µs | 65 MB/s | 1.1 |
| **A budget of 1 ms, and at least 128 MiB/s** | 440 MB/s | 1.9 |

The running percentile probably still held the latencies of the bulk load. With 10 GB, alternating runs gave 2.1 and 2.5 ms in 29
and 25 s, against 8.6 and 8.0 ms in 14 and 16 s for 0.2.0. That misses 2 ms. A budget near 600 µs is the next thing to measure.

The later goal was 20 s at a p99 of 5 ms. Without a profile, a budget of 2 ms gave 30 and 26 s at 4.4 and 4.9 ms, and one of 3 ms gave 24 and 27 s at 6.6 and 6.7 ms.
So the default stays. The joiner's page faults and disk are the next suspects.

## Suspensions

A move now waits for a suspended node, and a learner that stalls commits is only required again after a backoff. The witness
planner avoids a move's target, because a node cannot hold both roles for one partition. These have simulator scenarios, and their
gain was not timed separately. A copy still restarts if its sender is the suspended node.
