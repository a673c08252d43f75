# Sleeping, polling and pinning

## Problem

At 250,000 tx/s a request wakes three sleeping threads: the primary, its backup and the primary
again. Sleeping workers gave a p99 of 3.5 ms or more; the target is 2 ms.

## Method

This also applies to `io_uring.md` and `server_flush_policy.md`. One otherwise idle virtual machine
with 32 AMD EPYC vCPUs; 24 nodes; 500,000 subscribers; `tessdb bench run --duration 3 --no-ledger`
with 2 generator threads at 250,000 tx/s and 7 at 1,200,000. The variants are settings of commit
fb06075 and ran in turn, three times, each on a new cluster. The runs are too short to span a
checkpoint, and the host was busiest during the second round.

| Variant | 250k: p50 ms | 250k: p99 ms | 250k: server cores | 1.2M: p99 ms |
|---|---|---|---|---|
| Sleep in epoll | 1.47, 1.51, 1.53 | 3.49, 4.13, 4.38 | 11.3 | 6.5, 9.9, 7.2 |
| **Poll for 500 us, yielding** | 0.54, 0.61, 0.57 | 1.21, 1.51, 1.46 | 23.4 | 4.0, 9.7, 4.3 |
| Poll without `sched_yield` | 0.54, 0.60, 0.55 | 1.19, 2.46, 1.42 | 23.5 | 4.4, 7.7, 8.2 |
| Poll, each worker pinned to a CPU | 0.53, 0.66, 0.57 | 2.45, 3.74, 1.28 | 23.3 | 4.1, 4.8, 5.1 |

## Decision

Workers poll while their mean wait is below half of `busy_poll_duration`. It costs a whole core for
each loaded worker. An idle process used 2.9-3.1% of a core. No other duration than 500 us was tried.

With 24 nodes on 2 cores at 5,000 tx/s, p99 was 6.3, 6.9, 7.5 ms sleeping; 5.9, 6.1, 6.9 ms polling;
and 6.9, 6.9, 7.8 ms without the yield. No request failed, but every variant had runs with view
changes.

Pinning and omitting the yield gained nothing beyond the noise; cb6520a removed both.

## Half the cores

Polling held 24 cores at 250,000 tx/s; the goal became half of that, with a p99 of at most 2 ms. The nodes were pinned
by now, which the first comparison lacked. One run of 4 s each at 0b23a07, without profile-guided optimization and with one partition
for each worker, on 32 vCPUs of an AMD EPYC of family 25:

| Variant | 250k: p50, p99 in ms | 250k: node cores | 2.5M: p50, worst p99 in ms |
|---|---|---|---|
| Poll | 0.50, 1.3; 0.47, 1.1 | 23.9; 24.0 | 1.67, 6.9 |
| Sleep | 0.77, 1.8; 0.78, 1.8 | 13.0; 12.8 | 1.57, 5.6 |
| Sleep, and at least 100 us between batches | 0.76, 1.6 | 10.6 | 1.61, 6.0 |
| The same with 200 us | 0.90, 2.0 | 8.1 | 2.00, 7.2 |

A fixed interval would delay each step of a client that sends one request at a time, and that client also gains most
from polling. So the number of frames in a batch decides. A worker whose batches have one frame polls and never waits for
more. Otherwise it sleeps, for the whole interval after four frames.

The rule was first committed as a548742 and b6e7b84, by mistake before it was measured. With the profile and an
interval of 100 us it then used 10.5 and 10.4 cores, with a worst p99 of 1.9 and 1.7 ms; with 160 us, 8.6 cores and 2.1 ms.
But pgbench, whose clients wait for each answer, lost throughput. Thousands of tx/s on 4 nodes, one run of 2 s each:

| Clients | `select-only`: 0 us | 100 us | `simple-update`: 0 us | 100 us |
|---|---|---|---|---|
| 1 | 3.8 | 3.7 | 1.0 | 0.8 |
| 8 | 22.6 | 22.2 | 5.4 | 4.4 |
| 64 | 184 | 112 | 34.9 | 24.5 |

So the interval is off by default, and the default misses the goal by about 1.5 cores. Neither column was compared with
the polling of 0.1.0, so what sleeping costs such clients is unknown.

## Wrong guesses

- The first comparison used the generator's default thread count. Each of its threads saturated at
  270,000-370,000 tx/s, so all variants looked equally overloaded at 1.5 million tx/s.
- Pinning was expected to shorten the tail. It lengthened it in two of three runs at 250,000 tx/s,
  possibly because a pinned worker cannot move away from a generator thread.

## The idle leader

The goal for an idle node is 5% of a core. Of 24 idle nodes, 23 use 2.9 to 4.5% and the leader 6.5
to 7.0%. Its worker takes 2.2% and its log thread 0.7%, as on every node, and its control thread 3.7 to 4.0% in 460
wake-ups a second. Half of that thread's samples are in TCP transmission, mostly in waking the receivers' halted virtual CPUs.

| Variant, each including the previous; one window of 5 s | Leader | Wake-ups of its control thread per second |
|---|---|---|
| Default | 6.5% | 457 |
| The control thread handles its input at most every 2 ms | 7.6% | 260 |
| Probes every 190 ms instead of 100 | 5.5% | 191 |
| Worker heartbeats every 20 ms instead of 10 | 5.4% | 199 |

The guess that wake-ups dominate was wrong: the cost is the packets. No variant reaches the goal, and each slows a
failover, so none was kept. A tree for probes and epoch announcements would spread the packets, but adds a hop and another
node that can fail to each of them. It was not built.

## Polling again

Latency outranks idle CPU time, so a worker again polls whenever its waits are short, unless `batch_interval` is set. In single runs of
24 nodes at 250,000 `telco` tx/s ([method](log_thread.md#method)), sleeping had a p50 of 1.02 ms and a worst p99 of 2.66 ms on 11.5 cores.
Polling had 0.47 to 0.56 ms and 1.37 to 1.62 ms in nine runs with various other settings, on 24 cores. The target of 1.2 ms is missed. For
`charging`, whose workers hardly sleep at that rate, the p50 went from 1.04 and 1.37 ms to 0.94.
