# Round trips on separate machines

## Problem

On 24 machines with a bare round trip of 2 ms, release 0.5.0 needed 8 round trips for a read, 14 for a write and about 30 for a `charging` transaction, while its workers were mostly idle.

Three questions needed those machines, because the cost of a packet is in their virtual network, and the number of links needs all 24 nodes and 8 generator machines:

1. How much of the time is the [pacing](congestion_pacing.md), and how does the round trip depend on the packet rate?
2. Which stage of a handoff takes the rest, and do the bytes or the workers limit `charging`?
3. Which pacing of replies and of the guard's requests is best, at an equal budget?

## Method

24 data machines of 6 cores with two workers and TLS, and 8 generator machines of 4 cores with two threads and batches of 1 ms. 2.4 million subscribers, 250,000 tx/s, a build with `-O2`.
Each question had another set of machines, so only the rows of one table compare. **Each row is one run of 3 or 4 s,** and equal runs differ by about 15%, or by far more if a node is suspended.
Times are medians in ms. The *bare round trip* is a TCP echo from the generators' machines during the run, so it includes the queue that the load causes there.

[A patch](patches/round_trips_experiments.patch) has the switches, which a running cluster reads from a file, and the counters. T is the congestion interval.

## Where the time went

The second set of machines, with the pacing of 0.5.0, which chose T = 9.4 ms. The bare round trip was 2.0 ms.

| Stage | Read | Write in one partition | `charging`, `update_session` |
|---|---|---|---|
| The generator's batch | 0.3 | 0.3 | 0.3 |
| The client's pacer; calculated | 6.2: the later of two links | 4.7 | 4.7 |
| To the node and back | 2.0 | 2.0 | 2.0 |
| In the server | Under 0.1 | 6.8, of which the backup takes 3.1, and the leader's receipt the rest | 24.6: four hops of 2.0, two pacers of 5.0, and two waits for the replication window |
| The reply's pacer; mean | 5.4 | 5.4 | 4.4 |
| Not measured: the later of two replies, multiplexers, wake-ups | 2.4 | 2.2 | 1.0 |
| **Total** | **16.4** | **21.4** | **37.0** |

Lock waits hit under 0.1% of the transactions. On one machine with delayed links and no pacing (`benchmarks/round_trips.py`), `update_session` takes 3.4 round trips and `get_balance` 3.9,
including a quarter for the batch. So the protocol has the hops that it should have.

## The pacing is needed

`telco` on the first set. Without load, the bare round trip was 1.7 ms.

| T | Socket writes/s of a node | Bare round trip | Read | Write |
|---|---|---|---|---|
| 0 | 22,500 | 8.0 | 11.9 | 18.1 |
| 2 | 13,500 | 3.9 | 9.2 | 14.8 |
| 4 | 8,800 | 2.4 | 9.5 | 13.7 |
| 4.8, chosen by 0.5.0 | 9,800 | 2.5 | 11.2 | 17.2 |

The generators' machines run out of packets first: each has 48 links. The best T is about 4 ms, and 0.5.0 chose 5 to 10.

## Changes, each alone

| Change | Set | Before | After | Verdict |
|---|---|---|---|---|
| **The replication window no longer holds back a batch** | 2; 3 | `update_session` 33.5; 37.9, 39.8 | 24.8; 26.4, 43.8 (three views a second) | Chosen. Four batches left within 1 ms, and the next ones waited for a round trip. Writes of `telco`: 14.1 to 13.5 |
| **T of 4 instead of 9.4** (with the next row) | 2 | Read 16.4, write 21.4 | 9.6, 14.1 | Chosen as a budget that follows the workers' utilization. 48 machines need 2,000 writes a second under overload, and idle workers afford 8,000 |
| Replies from a token bucket of 1.6 packets for each T | 1 | 9.2, 14.0 | 7.3, 11.7 | The next row does as well without a bucket |
| **A reply packet 0.3 ms after each request packet, and else after 0.6 T** | 3 | 11.5, 18.4; 9.9, 17.4 | 9.2, 21.1 (a suspended node); 8.4, 14.9 | Chosen, with 0.5 T. The replies count toward the budget, so T rose from 2 to 3 |
| The same, and else after 1.3 T | 3 | The same | 11.5, 19.5; 9.8, 17.1 | Chosen for busy workers, with 1.5 T: it costs no further packet |
| Replies without any pacing | 1 | 7.3, 11.7 | 7.5, 11.7 | 40% more packets for nothing |
| A client writes to all links at the same moment | 1; 3 | 9.5, 13.7; 8.9, 15.8 | 9.2, 14.0; 8.9, 15.3 | No gain. Its own burst queues for as long as it saves |
| A node does so | 1 | `update_session` 34.7 | 38.9 | No gain |
| The guard's requests wait for the link's paced packet | 3 | Write 17.1 | 15.7 | Within the noise, and the leader made as many writes |
| The guard's requests every 2 ms instead of 4 | 2 | Receipt 4.3, write 13.5 | 9.2, 19.2 | The leader runs out of packets |
| Workers always poll | 1 | 7.3, 11.7 | 7.5, 11.6 | No gain |

Three further changes follow from the counters, and were measured only together with the others:

- While one node was suspended, no client confirmed the groups, and **all** writes took 21 to 23 ms instead of 15. Clients on paced links now also confirm a few last replicas.
- A client counted its calls for each batch, although several batches share a packet. At 60,000 tx/s it therefore left the confirmation to the collectors, which ran 1,450 rounds a second.
- Half of the leader's receipts counted as late, and started rounds that could not arrive sooner. That timeout now includes T.

## What limits the rate of `charging`

A node receives 3.6 KB for each transaction: 260 bytes of request, 1,100 of handoff, decision and votes, and 2,200 of replication, of which half are relayed copies of those messages.
The tunnels carry about 95 MB/s, so 24 nodes cannot pass 650,000 tx/s.

| 1,000,000 tx/s offered | Completed | MB/s of a node | Workers busy |
|---|---|---|---|
| Unchanged | 643,000 | 97 | 76% |
| Close records repeat the undelivered decisions 32 times less often | 583,000 | 91 | 75% |
| The same, and LZ4 on all links between nodes | 682,000 | 56 | 78% |

With half of the bytes, the workers of the slowest hosts are the limit at once. The compression was not kept, because before encryption it lets the size of a packet reveal its contents.
The close records now repeat at most a sixteenth of the log, for another reason: while a rack is absent, those of 96 partitions could send the arbitrator 150 MB/s. It lengthens the copy for a seal,
under `charging` by about 0.2 s of log.

## Not built

| Design | Calculation |
|---|---|
| Routing in two levels: a node writes only to its own rack, and the replica link carries the rest | It halves T on those links, which saves T/4, or 1.5 ms. It adds a hop of 2 ms to half of the messages |
| A handoff that does not wait for the home's backup | It saves one of six hops, but a decider could commit a prepare that a failover has lost |

## Wrong guesses

- The pacing was not the whole cause. With T = 2 ms, `charging` was no faster than with 8, because the replication window and the queues at the hosts took over.
- A budget of 8,000 alone gave `telco` a T of 2 ms, and overloaded the generators' machines.

## At full size

The questions: what do the changes gain against 0.5.0 on the same machines with 40 million subscribers? How many requests fail through a pause, a kill and a rack's loss while three hosts
have half of their CPU time? And do 48 machines keep the throughput that the pacing had gained?

Both builds had `-O2` and no profile, and alternated on one data set that 0.5.0 had loaded. So the cluster was **not finalized**, and the rules for slow hosts that need version 6 were off.
Each run measured 12 s after a restart and 6 to 8 s of warm-up, or 6 s at the high rates. The new builds were dde96217 for `telco` and 302c4907 for `charging`, with all other fixes of that day.
In every run, the worst host lost half of its CPU time or more. No request failed at 250,000 tx/s, and no answer was wrong.

| 250,000 tx/s; ms | 68478ebf | New | Target |
|---|---|---|---|
| `telco`: bare round trip, p50 | 2.3, 2.2, 2.0 | 3.7, 3.1, 3.7 | |
| ... its p99 | 22, 30, 24 | 23, 35, 36 | |
| Read by primary key | 13.3, 12.1, 10.2 | 9.0, 7.5, 8.3 | |
| ... in bare round trips, beyond the batch interval | 5.4, 5.1, 4.5 | 2.2, 2.1, 2.0 | 2 |
| Read by unique key, mostly two requests | 20.2, 18.5, 15.6 | 14.8, 12.4, 13.3 | |
| Write | 17.7, 16.0, 17.9 | **18.9**, 13.7, 12.2 | |
| ... in bare round trips | 7.4, 6.8, 8.3 | 4.9, 4.1, 3.0 | 4 |
| p99 of all types | 66, 93, 54 | 63, 89, **104** | 3 times the bare p99 |
| `charging`: bare round trip, p50 | 2.2, 2.1, 2.1 | 3.3, 2.4, 2.8 | |
| ... its p99 | 37, 47, 36 | 28, 47, 48 | |
| Median | 40.8, 41.1, 37.4 | 25.5, 28.1, 34.4 | |
| ... in bare round trips | 18, 19, 17 | 7.4, 11.5, 12.0 | 8 |
| p99 | 273, 265, 264 | 121, 254, 218 | 3 times the bare p99 |

**The counts of round trips flatter the new build,** because its packets lengthen the bare round trip itself. In units of 2.2 ms, a read takes 3.0 to 3.6, a write 5.1 to 8.1, and a `charging` transaction 11 to 15.
In the slowest run of `telco`, the host that made the most writes besides the collector, probably the leader, lost a quarter of its CPU time.

| Thousands completed each second | 68478ebf | New |
|---|---|---|
| `telco`, 2,000 offered | 1,914, 1,954, 1,954 | 1,972, 1,982, 1,971 |
| ... requests that failed | 2,756, 0, 0 | 0, 0, **57,777** |
| `charging`, 1,000 offered | 712, 658, 593 | 726, **547**, 591 |
| `charging` on 48 machines of 4 cores, 1,200 offered | 925, 765, 892 | 960, 912, 1,062 |
| ... the median at 250 offered, in ms | 65, 81, 62 | 59, 43, 41 |

The 48 machines had 2.4 million devices, 16 generators with batches of 2 ms, and the build 6b1f76b2.

### Where the time goes

The first run of 0.5.0, and the second of the new build.

| | `telco`, 0.5.0 | `telco`, new | `charging`, 0.5.0 | `charging`, new |
|---|---|---|---|---|
| **Took** | Read 13.3 ms, write 17.7 | 7.5, 13.7 | 40.8 | 28.1 |
| **Limit:** 1 and 2 round trips of 1.7 ms; 3.3 for `charging` | 1.7, 3.4 | The same | 5.6 | The same |
| Typical request; slowest 1% | 18; 66 | 13; 89 | 41; 273 | 28; 254 |
| Mean time in the server: half of the hosts; 90%; the last | 5.3; 12; 14 | 5.0; 14; 24 | 32; 55; 108 | 23; 35; 72 |
| Workers of the median host: busy; waiting for a CPU | 22; 7% | 26; 12% | 41; 10% | 44; 12% |
| The median host: user; kernel and tunnel; idle | 11; 26; 55% | 12; 31; 45% | 16; 31; 44% | 17; 32; 39% |
| Disk busy | 6% | 9% | 4% | 8% |
| T; socket writes/s of a node | 6.7; 10,400 | 3.6; 12,800 | 5.2; 11,500 | 5.8; 12,700 |
| **Why the last were last:** CPU time that their host lost | 49% | 51% | 37% | 41% |

The workers wait for messages during the rest of their time.

### Faults

One run of each, finalized, at 250,000 tx/s. A real-time thread took half of each core of three hosts in bursts of 1 to 8 ms, in addition to the hosts' own losses. The builds were 51934476 for `telco`, and 7b107564 with the fix of CHK90 for `charging`.

| Failed requests; the target is 1 in 10,000 | `telco` | `charging` |
|---|---|---|
| A pause of 300 ms, and a kill with an erased disk | 0 in 91 s | **28 in 10,000** in 111 s, none within 35 s of either fault ([SPD3](bugs/SPD3.md)) |
| That node is ready again | Not within 180 s ([CHK80](bugs/CHK80.md), fixed since) | After 52 s |
| A rack is cut off for 70 s, or 30 s under `charging` | **17%** | **75%** ([SPD2](bugs/SPD2.md)) |
| The last error after the heal | 8 s | 7 s |

Under `telco`, the killed node had not returned, so its group had no node on the serving side. That alone explains about half. A `bench verify` after the `charging` run had not finished after 100 s, when the machines were returned.

## What stands in the way

- **Packets.** Each generator machine has 48 links, and its bare round trip rises from 2.4 to 3.9 ms when T falls from 4 to 2 ms. So a request waits about 2 ms for its packet, or as long in the host's queue.
- **The leader's receipts.** A commit waits 5 to 8 ms for one, against 3 for the backup, because that host makes twice as many writes as the others. No design without a clock was found that avoids it.
- **Two paced hops** in each `charging` transaction, of T/2 each, because a node has 22 links to other groups.
- **Bytes,** for the rate of `charging`: the best runs move 105 MB/s through each tunnel. With half of the bytes, the slowest hosts' workers were the limit.
- **Slow hosts** set the p99. One host in ten loses a third to half of its CPU time, and a transaction needs four to six hosts.
