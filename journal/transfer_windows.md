# Pacing bulk traffic by the queue of the link

## Problem

Four kinds of traffic can use any rate: copies, the backlog of a learner, pieces of witness logs, and bulk loads. Each had its own control, and each failed on slow links or slow hosts.

| Traffic | Control in 0.5.0 | Failure |
|---|---|---|
| Copy | Halve the rate when all commits of 20 ms are 10 ms late | A pause of the source looks the same ([SCL7](bugs/SCL7.md)). The queue must be long before it acts ([HIST12](bugs/HIST12.md)) |
| Backlog | None: 4 MiB in flight for each partition | Each resumption filled the link, and got the next node suspended ([OVL3](bugs/OVL3.md)) |
| Witness pieces | One window that shrinks for each piece that is 0.5 ms late | Jitter kept it at one piece, so fetches fell behind and became copies |
| Bulk load | A window with a standing queue of 100 ms | A link that queues 20 ms drops heartbeats (OVL3) |

## Design

`QueueDetector` counts a delay as a queue only if it lasts three round trips and 20 ms. A pause delays one round trip, and the work that has accumulated a second.

`TransferWindow` lets a sender transmit one window in each period, which is the shortest round trip plus a tolerance. The window also bounds the unanswered bytes. A queue cuts it to 70% of what fits,
and it then grows by 0.5% in each period, and faster with time.

| User | One window for each | Sample | Tolerance |
|---|---|---|---|
| `LearnerLink`: backlogs | Worker and learner | The stream's acknowledgements | 3 × `copy_latency_budget` |
| `PieceScheduler` (the window only) | Worker | Receipts | 0.5 to 8 × `copy_latency_budget` |
| `LinkWindow`: bulk loads | Loader and node | A request to the control thread after each batch | 6 ms |

A learner may also have the uncommitted records in flight. So it keeps pace with the commits at any window, and `CatchUpThrottle` still sees a link that the log alone saturates.
Copies follow only `CopyPacer`, which now uses `QueueDetector` and `PauseMeter`. `PacingExemption` ends the pacing of a backlog or a load on a link that proves fast, or whose delays do not follow the rate.
The first versions paced copies too, and on all links. The sections below show why that was undone.

## Options

Real processes on four cores of a busy machine, one run each. *Import* is the script of OVL3: 200 MB over links of 40 Mbit/s. *Copy* is the test of HIST12: 4,500 `charging` tx/s beside a copy over 100 Mbit/s.

| Design | Import: view changes; rows/s; mean read and write of another client | Copy: p50; p99, ms |
|---|---|---|
| 0.5.0 | 48; 6,000 to 10,000; 413 and 515 ms | 2; 48 |
| A window without pacing, whose tolerance doubles after 12 late round trips at its minimum | Not run | 24; 49 |
| The same, but only after 0.5 s with a queue for two thirds of the time | 16; 8,000; 78 and 102 ms | 10 to 15; 18 to 30 |
| **Pacing, slow growth, and a tolerance that follows the measured delay** | 0 to 2; 14,000; 4 and 9 ms | 5 to 7; 17 to 20 |

- **A window alone never leaves the link idle.** With a round trip of 0.1 ms even 4 KiB fill it. Its standing queue of 3 to 6 ms got nodes suspended for a slow link, which takes 2 ms.
- **A tolerance that doubles grows without bound.** In the model of `transfer_window_test.cpp`, eight senders that started one after another reached a queue of 124 ms, as [STR11](bugs/STR11.md) had predicted. Adding the
  minimum tolerance to the shortest late delay keeps it below 8 ms.
- **The latency of a read or a batch cannot replace the probe.** It includes the workers' queues, so a target of a few milliseconds would shrink the batches of every load that is bound by CPU time, and batches of a
  quarter of the size double the servers' cost ([bulk_transfer.md](bulk_transfer.md)). Not built.
- **TCP's round trip** would need no probe, but shows only the nodes to which the loader sends. Not built.

The model, with links of 100 MB/s unless noted. A cell is the share of the link's rate and the longest queue in ms. The jitter is independent for each packet, with a p50 of 2 ms and a p99 above 20 ms.

| Windows in flight; shortest queue; fastest growth | Alone | 5 MB/s | Eight senders | Paused 70% of the time | Jitter |
|---|---|---|---|---|---|
| 1; three round trips; 50% | 0.82; 8 | 0.85; 11 | 0.84; 7 | 0.26; 9 | 0.25; 4 |
| **1; also 20 ms;** 50% | 0.84; 8 | 0.85; 11 | 0.85; 5 | 0.27; 9 | 0.50; 5 |
| 2; 20 ms; 25% | 0.83; 13 | 0.84; 33 | 0.84; 11 | 0.28; 13 | 0.57; 6 |
| 3; 20 ms; 25% | 0.82; 19 | 0.83; 21 | 0.84; 17 | 0.28; 18 | 0.60; 12 |

The fastest growth then fell to 20%, because the first second of an import still got one node suspended.

### Four mistakes of the first version

**It yielded to the queue that a starved source causes itself.** A rack returned after 30 s over links of 200 Mbit/s, while its peer lost 72% of its CPU time in bursts of 20 to 200 ms. The catch-up took 28 s, against
1.6 s in 0.5.0. The replies that accumulate in each pause fill the link for most of the next running period, so the window stayed near its minimum, although the link idled in every pause. Nothing in the delays
distinguishes that from a busy link, but the source knows its own pauses. `PauseMeter` now adds 60 ms times their share to the tolerance, and a return after 20 s takes 2.4 s. On such a source, the queue can be as
long as a pause.

**The loader overshot in its first 0.3 s.** The links of OVL3 dropped 20 to 200 packets, and in half of the runs a node was suspended once.

| Each includes the previous | Runs without a suspension; packets dropped |
|---|---|
| A probe before each batch, timed with a clock that stops while the loader computes | 3 of 4; 48 to 212 |
| The probe after the batch, so that it also validates the size of rare batches | 1 of 3; 110 to 164 |
| The real clock; a sample is ignored if the loader has computed for half of the tolerance | 2 of 3; 0 to 118 |
| Batches of a whole window instead of half | 3 of 4; 79 to 152 |
| **Growth of at most 8% in a period** | 3 of 3; 0 to 20 |

The token bucket of such a link hides the first excess, and each batch crosses it twice: from the loader, and from the peer.

**It slowed loads on 24 real machines.** Eight loaders needed 24 to 64 s for 2.4 million subscribers instead of 13 to 18 s, and some shards were ten times slower than others. Round trips there have a p99 of 10 to 30 ms,
and a host with 40% steal time answers late at any rate. Only slow links are now paced. A node is exempt for the rest of a table's load once all loaders together may send it 20 MB/s, when its window reaches the minimum, or
when a queue starts at less than half of the rate of an earlier one. In the model of `link_window_test.cpp`, with up to 80% late periods, that takes 0.2 to 0.8 s in 35 of 40 cases, and at most 3.1 s. So a link between
20 MB/s and the load's rate is saturated as in 0.5.0. The sample of `LoadWindow` is a read again for all tables. At a load average of 88, a burst of delays then exempted a slow link after 12 s, and the outage of OVL3 followed. So
after eight queues at a similar rate, an exemption needs 5 s of other delays.

**It took slowly varying delays for queues** ([CHK80](bugs/CHK80.md)). The model had only jitter that is independent for each packet. On 24 real machines, a copy of 7 GB had not ended after 180 s, against 48 s in 0.5.0. A tolerance that learns the jitter (cfb7b352) passed the local cases, but left half of
the rate unused in the model, and lost the gain for *Copy*. So copies no longer use the window, and backlogs got the exemption of the loader, which also replaces their tolerance for pauses (a return after 20 s takes 2.2 s).
**The lesson: a delay of a few milliseconds shows a queue only on a quiet, slow link.** The figures for *Copy* above and for rejoins below are from before this.

## Cost

| Four nodes on four busy cores, alternating runs | 0.5.0 | New |
|---|---|---|
| Load of 250,000 `telco` subscribers, s | 2.4, 1.8 | 2.0, 2.3 |
| Rejoin with an empty disk under 5,000 tx/s, s | 1.9, 2.0, 2.2, 2.0 | 2.1, 2.0, 2.2, 2.2 |
| Load of 120,000 over 760 Mbit/s, s | 3.7 | 3.6 to 4.1 |
| The same while one host loses 55% of its CPU time | 4.8, 5.2, 5.1 | 6.2 |
| Rejoin from that host | 3.9 | 4.2 |
| Load and rejoin beside 16 busy loops | 4.3 and 1.6 | 4.2 and 1.6 |

Each table's load starts with about 0.2 s of small batches. A backlog or load that a slow link limits gets about 85% of its spare rate.

## What remains

At 5,400 tx/s, the logs for two witnesses and the learner fill the 100 Mbit/s by themselves. Requests then failed in 2 of 3 returns, before and after. No pacing helps there.
