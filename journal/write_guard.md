# The write guard

## Problem

In 0.4.0 every write waited for the leader ([HIST9](bugs/HIST9.md)), for one collector and for one replica of each group ([HIST10](bugs/HIST10.md)).
Each worker had one round in flight, and each of those waited for up to two rounds of the collector. The leader and the collector spent over half
of their time in sends. The worst p99 at 250,000 tx/s rose from 1.4 to 3.3 ms (`telco`) and from 2.0 to 5.1 ms (`charging`), and 4 ms of delay
on either of those nodes made 40 to 47% of the other groups' requests late.

Without a clock, a chain of messages must lead from the start of a write through every group to its acknowledgement. So someone sends to every group.
That can be a collector, which adds a round trip, or a client that sends to most groups anyway.

## Designs

Both were built and both are kept: [the manual](../docs/design/write_guard.md) describes them. The merged guard is b9a68102.

24 nodes and the generator on 32 cores, 1 million subscribers, builds without a profile. The variants alternated on a running cluster, in three
passes of **only 3 s each**. The host was noisy: its CPUs waited for 56 and 114 s in the first pass (old and new build), 20 and 49 s in the second, and 5 and 3 s in the third.
So only the third pass ranks the variants. Cells are the worst type's p99 in ms, then the third pass's median. Rounds were 12 µs apart for each node.

| Variant | `telco` 250,000 | `charging` 250,000 | `telco` 2.4 million | `telco` 250,000, 64 clients |
|---|---|---|---|---|
| Both old guards (e908df4b) | 8.96, 4.64, 4.93; 1.06 | 14.5, 12.0, 7.65; 2.29 | 61, 24, 12.3; 3.30 | 132, 21, 25; 4.19 |
| Merged guard alone | 121, 2.43, 1.99; 0.96 | 4.77, 4.29, 3.17; 1.66 | 22, 9.22, 6.40; 2.50 | 446, 362, 8.03; 1.46 |
| With the client's confirmation | 4.48, 1.81, 1.59; 0.75 | 4.13, 3.98, 3.15; 1.44 | 15.5, 7.36, 5.34; 1.94 | Small clients do not confirm |
| The same with twice the intervals | 2.27, 2.50, 1.65; 0.75 | 7.52, 3.65, 3.26; 1.53 | 33, 9.86, 8.38; 2.66 | 307, 301, 3.18; 1.06 |
| The same with receipts from the leader's control thread, on spare CPUs | 2.98, 2.10, 1.74; 0.73 | 6.08, 5.28, 3.33; 1.39 | | |
| No guard at all, which is unsafe | 3.06, 1.87, 1.63; 0.59 | 4.32, 4.13, 2.42; 0.97 | 11.5, 6.05, 7.07; 1.63 | 352, 342, 1.83; 0.20 |

With 64 clients the generator needs all spare CPUs, and fell behind in the noisy passes even without a guard.

- The confirmation lowers the median by 0.2 to 0.6 ms, and leaves `telco` at the p99 of a build without a guard. It was not timed without collectors: small clients
  would then make each of 24 workers probe 22 nodes.
- A thread without partition work gained nothing for receipts. A thread of its own for rounds would need another port, and was not built.
- Small clients want rare rounds, and saturated workers frequent receipts. So a collector now doubles the interval up to 0.5 ms, and receipts keep theirs. (20 µs for each node gave 48 simulated nodes 4.0 round trips.) At 2.4 million tx/s, late receipts
  also kept both collectors running about 1,000 rounds a second; now the leader is not asked, and the timeout grows to 2 ms. **These three changes were not timed.**
- `charging` keeps 0.5 ms of median and 0.7 ms of p99 above no guard. Every worker has a commit waiting at all times, so the leader answers about 70,000 requests a second.

## A slow network

The kernel has no `netem`, so a process for each host delayed its packets by 1 ms through a TUN device. The bare round trip was 2.6 ms. `telco` at 2,000 tx/s; the median of `reserve_credit` in ms:

| Nodes | e908df4b | Merged guard |
|---|---|---|
| 6, on 10 cores, one run | 5.4 | 5.2, or 2.0 round trips |
| 48, on 32 cores | 11.3, 11.1, 10.7; p99 20 to 21 | **15.3, 13.1, 12.9, or 5 round trips**; p99 17 to 22 |

The simulator, where packets cost no CPU time, gives under 3.5 round trips for 48 nodes (`GuardLatencyScenarioTest`). The probable cause of the difference, which was not profiled:
each send crosses two virtual links and wakes the delaying process, and a round has 47 of them instead of the old 23, so the collectors are saturated.

## Messages in proportion to the need

On 24 machines a collector made 33,000 socket writes a second at 2,000 tx/s ([time_breakdown.md](time_breakdown.md)). `scale_benchmark` in the simulator gave 37,000
for the same shape, so the causes could be separated there. Round trips take 2 ms unless stated, and each cell is one run, which a seed repeats exactly.

| Cause | Change | Case | p50, ms | Guard frames a second of the busiest node |
|---|---|---|---|---|
| At a low rate each write had two rounds of its own, one of each collector | A rare write probes the groups itself | 24 nodes of 4 workers, 1,100 writes/s | 6.4 to 4.4 | 36,700 to 7,600 |
| | | 48 nodes of one | 6.2 to 4.3 | 57,200 to 13,700 |
| A receipt was late after 2 ms, so on a slow network every record, also of an epoch, started rounds | The timeout follows the round trip to the backup | 24 nodes, 25,000 handoffs/s of a busy client | 6.3 to 6.3 | 60,200 to 21,100; 1,800 rounds a second to none |
| | | The same at 4 ms, with hosts that stop for 10 to 50% of the time | 16.5 to 17.2 | 25,600 to 5,200 |
| Four rounds and eight requests were in flight | Two for each round trip | 48 nodes, 20,000 writes/s | 6.5 to 6.7 | 116,800 to 78,400 |
| Outside the leader's section, each record waited for a round through all sections | The collectors pass on their own receipts | 96 nodes, 120,000 handoffs/s | 16.1 to 10.5 | 30,700 to 36,800 |

The first four rows also include the pacing of the fifth.

With 48 real nodes behind the delay lines above, 3200442c and a4f7a569 alternated three times. A read took 2.9 to 3.0 ms in both. The median of `reserve_credit` fell from 14.5, 14.4 and 12.8 ms
to 7.0, 7.1 and 7.0, which is 2.4 reads, and its p99 from 18 to 22 ms to 13 to 14. Without delays, the worst p99 of `charging` at 250,000 tx/s on 24 nodes was 3.18, 3.17 and 2.72 ms before, and
2.61, 2.46 and 2.74 after. The first two runs of the old build had a busier host, so that difference is within the noise. Both were built without a profile, and the later build has other changes too.

- **Each collector probes a different replica** was not built. At a high rate the requests and answers share the packets of the probes and echoes, so it would save frames but no
  packet. At a low rate the collectors no longer run.
- **The other collector as the reference** for the round trip left that collector without one, so it still ran 700 rounds a second. The backup's receipts cost no packet.
- **Two rounds in flight with sections** gave 5.0 instead of 4.7 round trips, because such a round takes two. They have four.
- **The seed with 144 nodes** was slow because of the planner, not the guard: see [large_clusters.md](large_clusters.md).
- **What remains:** without busy clients, a collector exchanges two packets with each node in each half round trip, for each worker index. The workers of a node could
  share their requests and rounds, which would divide that by their number, at the price of two more hops between threads.

## Uneven machines

`scale_benchmark --nodes 24 --round-trip-ms 2 --warm-up 2 --duration 4 --timeout-ms 1000 --rate 16000 --frame-us 60 --steal 0.08 --slow-nodes 4 --slow-steal 0.7 --steal-ms 60` reproduces
[STR12](bugs/STR12.md). Parts of the system were disabled in turn. The guard mattered most: without it, the median of transactions that need no slow group fell from 67-95 to 9-10 ms, and they had no error (three seeds).
Its frames saturate the collectors, and every write waits while both nodes of any group are stopped. Never pausing client input, accepting writes while a group is silent, rarer status requests and a longer `flap_window` changed nothing measurable.

Workers also fell back to their own rounds whenever a group was silent, which cannot help. On 96 machines each node did so 680 times a second. A worker now waits up to 100 ms longer while a collector still sends to it, and its
fallbacks are three collector delays and congestion intervals apart.

| Seeds 1 to 12 | Errors of 768,000 | ... without a slow group | Fallbacks, median run |
|---|---|---|---|
| Before | 39,560 | 1,061 | 17,204 |
| **Both limits** | 45,552 | 1,359 | 150 |
| Fallback rounds 70 ms apart | 29,368 | 1,042 | 13,150 |
| Similar limits, and no collector in a group with witnesses or among those | 25,205 | 899 | 600 |
| Collector rounds 9 ms apart | 37,912 | 1,043 | 15,678 |
| Requests 9.6 ms apart | 45,257 | 1,959 | 15,926 |
| `guard_interval_per_node` of 400 µs; of 800 µs | 20,737; 26,181 | 539; 854 | 12,546; 21,412 |

Single seeds range from 400 to 7,000 errors, so most of these differences may be noise. **The limits remove the fallbacks but no errors in the simulator,** which charges nothing for sends or for control threads. They are kept for real hosts,
where a fallback round costs up to two packets to every node. On hosts with costly packets, a higher `guard_interval_per_node` is the best lead: without faults, 400 µs left the median at 25 ms.

Keeping the rounds' overlap above 8 ms, and a mean that ignores outliers, both raised the fallbacks and the errors of healthy groups (three seeds).

## Stalls

Same passes, at 250,000 `telco` tx/s, in ms. No request failed.

| Fault | e908df4b | Both designs |
|---|---|---|
| Kill of the leader | 47, 39, 30 | 33, 27, 18 |
| Kill of another node | 33, 25, 21 | 26, 19, 17 |
| 300 ms pause | 52, 48, 45 | 43, 42, 40 |
| Pause of a rack | 104, 74, 66 | 85, 73, 85 |

A kill is noticed after 8 to 19 ms, probably because the kernel frees the process's memory before it closes its sockets. A second process that shares the address space could defer that.
It was not built: it would appear as a second server to the tools of operators, and the OOM killer ends both. A pause is noticed after 30 ms, the suspicion timeout.

## Wrong guesses and rejected ideas

- **Overlapping rounds at any delay** lowered `CompletesItsCapacityOnASlowNetwork` to 85,889 commits, below its 86,400. The overlap now ends as the mean duration passes 8 ms, which gave 87,158.
  Seven other settings gave 86,523 to 88,127, and omitting the receipt beside a worker's own round 87,082.
- **Probing every replica needs no flow control,** because a round waits for the echoes. It waits only for the faster replica, so a worker three times as slow as its peer
  spent 60% of its time on probes. Each thread now has a window of unanswered messages (cf2be3cb).
- **Confirmation in clusters of up to three groups** saves no round trip (5.12 against 5.22 ms above), and with it that scenario had 84,650 commits. Clients do not confirm there.
- **A tree of collectors** takes eight hops. Sections that ask each other take six, and have no root.
- **Any collector's receipt, or the round in flight,** violates the promises: see the variants of `models/write_guard.pml`.
- The first model had a state for each message in flight, and did not finish in 10 minutes. Evidence only grows, so instant delivery covers the same violations.

## Limit

A replica answers probes without knowing that it was suspended. If the primary has missed that view too, the evidence concerns a former ack set. This is
the limit of [HIST9](bugs/HIST9.md), and the model assumes that the primary has the latest view.
