# What an overload still created

This continues [overload.md](overload.md). On 24 workers, `charging` completed half to two thirds of its capacity under an overload, at twice the user time.
On 24 separate machines it completed 89,000 of 250,000 tx/s with workers that were 28% busy ([time_breakdown.md](time_breakdown.md)). These had different causes.

Builds are `-O2` without a profile, and each figure is one run unless stated.

## 1. A long queue doubles the log

Four nodes of 6 workers on 32 cores, before the changes:

| Offered, 1,000 tx/s | Completed | User; system µs | Pacing interval, ms | Open prepares, both replicas | Refused as `not_serving`, for each completed one |
|---|---|---|---|---|---|
| 600 | 607 | 21.8; 16.8 | 0 | 3,500 | 0 |
| 800 | 786 | 24.8; 4.7 | 18 | 79,000 | 0 |
| 1,200 | 455 | 31.9; 11.9 | 0 | 22,000 | 0.25 |
| 3,000 | 481 | 34.5; 10.2 | 19 | 72,000 | 1.4 |
| 400, afterwards | 284 | 45.2; 35.0 | 6 | 7,300 | 4.4 |

1. Pacing went on until a worker wrote 1,000 times a second, long after writes had stopped costing anything. Admission allowed a queue of 40 ms on top.
2. A handoff then took about 100 ms, but an epoch takes 40. A prepare or decision that is open at a close record stays whole on disk, with a second copy of the state.
3. The one disk fell behind, and the workers refused writes. Refusals are fast, so the clients' send windows stayed open, and the clients retried instead of shedding.

So the doubled user time was mostly refused work divided by fewer commits. The backlog's cache misses, which were the first guess, explain only the step from
22 to 25 µs. `memmove` grew from 4.6% to 10.4% of the user time, and the checks of the status poller took 1.3%.

Six nodes on ten cores, offered 600,000 tx/s. Without an overload they log 486 bytes for each transaction.

| Pacing stops at | Queue delay | Completed, 1,000 tx/s | User µs | Open prepares | Log bytes | Waits for admission |
|---|---|---|---|---|---|---|
| 1,000 writes a second | 40 ms | 336 | 15.2 | 12,400 | 922 | 0.3% |
| 8,000 | 40 ms | 311 | 16.0 | 12,900 | 903 | 0.5% |
| 8,000 | **10 ms** | 369 | 13.1 | 4,700 | 651 | 0.1% |
| 8,000 | 4 ms | 290 | 16.0 | 2,700 | 637 | 2.9% |
| 8,000 | 1 ms | 243 | 17.6 | 2,500 | 620 | 19% |

A default of 10 ms failed: the simulator's workers are seven times as slow, and completed 74% of their capacity, like the last row. A slow host or a heavy program would
do the same. The queue is therefore limited by a count, 400 answers, which is about 10 ms on the real workers and leaves the slow ones their 40 ms.

Six nodes have few links, so pacing shows only on 24 workers. Offered 750,000 tx/s, with a queue of 40 ms:

| Pacing stops at | 24 x 1: completed; user; system µs; open prepares | 4 x 6 |
|---|---|---|
| 1,000 | 694; 26.9; 4.7; 79,000 | 753; 25.5; 5.5; 52,000 |
| 4,000 | 746; 20.5; 10.0; 19,000 | |
| 8,000 | 702; 24.7; 7.0; 30,000 | 749; 23.2; 8.0; 23,000 |

The default is now 5,000. **Pacing alone did not end the collapse:** at 1.3 and 3.4 million offered, those runs completed 470,000 to 580,000 and refused writes for their disk.

With the limit of 400 answers, none of six runs collapsed. That build, 37ca6ec8, also has the shared connections, the new guard and the denser log, so the gain is not this change's alone.
The phases lasted 5, 7 and 7 s, and a figure is that of their last 60%. The two layouts alternated; the old build did not run again.

| Layout | Completed of 850,000 tx/s, in 1,000 | Of 1.3 million | Of 3.4 million | Seconds to a normal median afterwards |
|---|---|---|---|---|
| 4 nodes of 6 workers | 801, 851, 849 | 797, 912, 906 | 787, 891, 902 | 0.5, 0.5, 0.5 |
| 24 nodes of 1 | 840, 841, 847 | 818, 811, 873 | 754, 809, 870 | **1.5**, 0.5, 0.5 |

Under overload the workers' user time was 21 to 26 µs, against 20 to 25 at 850,000 tx/s. No write was refused for a disk, no outcome was unknown and no view changed.
The log still grows: from 530 to 580 bytes at 700,000 tx/s to 700 to 740 on 4 x 6, and from 600 to 660 to about 860 on 24 x 1.

On ten cores of a machine with a load average above 100, e908df4b and bc01f19c alternated three times:
`python3 -m benchmarks.overload --nodes 2 --workers 3 --subscribers 150000 --rate 170000 --factor 1.5 4 --duration 6 --trials 1`. That small cluster never collapsed, and the runs
cannot tell the two apart. The capacity itself varied from 177,000 to 268,000 tx/s, and the generator reached about three times that.

| Offered multiple | Completed before | After | Seconds to a normal median before | After |
|---|---|---|---|---|
| 1.5 | 106%, 97%, 96% | 86%, 101%, 92% | 0.4, 1.8, 0.1 | 0.9, 3 or more, 0.1 |
| 4 | 83%, 99%, 107% | 97%, 99%, 105% | 0.8, 0.3, 0.2 | 0.2, 1.5, 0.2 |

## 2. Delay is not a backlog

A window was a constant plus the answers of the last 40 ms and three of the *shortest* round trips. On the separate machines the shortest was about 2 ms and the p99 248 ms.
A home paused its clients at about 190 outstanding handoffs, which at 200 ms each gives the observed 950 a second for each worker.

| Option | Verdict |
|---|---|
| A larger constant | Not built. It is a time only for one speed of worker; 1,024 already gave slow ones a durable lag of 1 s |
| Grow the window while the answer rate grows | Not built. A pair of 96 workers exchanges 26 answers a second, too few to tell |
| Widen it while the home is idle | Not built. One saturated worker among idle homes would get an unlimited queue |
| **Each answer says whether its worker has idle time, and the delay of those widens the window** | Chosen |

A saturated network or backup also delays the answers of idle workers, so the learned delay stops at 200 ms. It fades while a worker is saturated; otherwise the first moments of an
overload would widen the window for all of it. Status requests use the same estimate. Each node had sent 3,000 a second.

With this and the new guard and links, the separate machines completed 233,000 instead of 132,000 tx/s ([time_breakdown.md](time_breakdown.md)).

The client's send window has the same flaw. When the round trip rose from under 1 ms to 60 ms in the simulator, it fell to its minimum of 32 requests for each link, and 6,500 of
14,400 tx/s completed. A `Pong` now says whether its worker has idle time, and the window learns the delay from those.

| Attempt | Result |
|---|---|
| The target is 200 ms longer for the `Pong` of an idle worker | The burst after each recovery saturated the worker and closed the window again: 12,400 of 14,400 tx/s |
| The delay is learned, and fades while the worker is busy | All of them. But under an overload, workers that pause their clients for another worker are idle, and 4 times the capacity then left a backlog of 4.7 s |
| A worker that has paused its clients within 250 ms does not count as idle | Both scenarios pass |

## 3. One slow worker stopped all others

In the simulator, one of six workers was three times as slow at half of the cluster's capacity. After 3 s the cluster collapsed, with a durable lag of 7 s.

| Cause | Change | Durable lag after it |
|---|---|---|
| Wrong first guess: the worker had paused its clients, which took it for unreachable and sent 10,000 requests through its peer. They did reroute, but because its iterations took 400 ms | A worker that pauses sends keepalives. It stays, since a pause has no limit and forwarded requests bypass it | 7.0 s |
| The worker answers a whole backlog in one iteration. Each answer widened the window, so each iteration was longer than the last | An answer after twice the target counts only in part. Discounting from the target on cost 1% too much on a slow network | 2.6 s |
| The write guard sent it a probe in every round, over 1,000 for each iteration | A limit on unanswered probes | 1.3 s |

Transactions that do not need its group now have no error and take under 100 ms. The scenario test has a worker that is twice as slow, at 70% of the capacity, and requires a lag of 1 s.

## 4. Retries of refused writes

On 96 machines, `charging` at 250,000 tx/s stalled for 10 s at a time. Once the durable epoch lagged or a group was silent, all writes were refused, and each was sent about 12 times. A node refused 19,600
requests a second where 2,600 were offered, which kept the hosts saturated. The suspension of retries needs 256 pending requests for one partition, and these clients had a few for each of 768.

| Option | Verdict |
|---|---|
| A longer backoff | Not built. A young request would still be sent seven times in its first 100 ms, and all would be late after the end |
| The retry budget of `overloaded` | Not built. It fails requests that a failover only delays |
| Hold new writes too | Not built. They cost no more than the offered load, and they show the end of the refusals at once |
| **After 100 ms of refusals by one node, hold its refused writes, and release two for each accepted one** | Chosen. One retry in 50 ms probes the node |

In a unit test, 200 writes that arrive during 2 s of refusals are sent fewer than three times each. Suspended partitions now share 8,000 probes a second, instead of having 1,000 each.

## 5. Status requests behind a slow backup

The peer of a host that lost half of its CPU time sent 6,000 status requests a second. Each item of a partition waits for that partition's own backup, so all looked old, and each partition asked every other one. A check
that finds an old item now samples the delay of a barrier, and twice that delay does not count toward an item's age.

With one node stopped for 150 of every 200 ms, its peer sent 140 requests in 2 s before, and 20 after. With six slow hosts of 24, the simulated cluster sent 4,900 to 8,100 in 4 s before, and 3,200 to 4,100 after (six seeds). Latencies and errors did not change.

## What remains

A cluster whose disks are the limit refuses writes as `not_serving`. Clients keep those for their whole timeout, so their backlog outlasts the overload by seconds.
The client's overload detector would have to cover its retry queue.
