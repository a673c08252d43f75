# Who gets the blame for a slow machine

## Problem

On 24 virtual machines, three hosts had half of their CPU time. They kept their primaries, healthy nodes were suspended 8 to 15 times in a few minutes without a fault, and a
rack's loss failed 176,541 requests. On one machine, a node behind a full link got its healthy witnesses suspended in turn ([OVL8](bugs/OVL8.md)).

A silence has two ends, and the planner believed whichever end reported it. The only exception was diagnosed packet loss. The other diagnoses needed 3 s, and depended on the
load, which the reaction removes.

All runs below used 4 cores of a shared machine, and are single runs unless a count is given. Nothing here has run on 24 machines.

## Silences on a congested link

Six nodes, 8,000 `charging` tx/s, and 5 Mbit/s on both links of one group for 23 s.

| Option | Result |
|---|---|
| Before | 16 views, 5 suspensions of healthy nodes, 3 promotions |
| Use the diagnosis of a slow link | Not built: it came 3 s after the first suspicion. It also holds for ever for a node that is remote by design |
| A congested node extends its own timeouts, as in Lifeguard | Not built: it is the only watcher of its peer, so a real pause of that peer would stall the group for seconds |
| The proposer compares the round trips of both ends | Not built: the proposer may be one of the ends, or far from one |
| **Each node reports its own congestion, and the planner reverses its suspicions** | 7 and 9 views, 1 and 0 healthy suspensions, 1 and 3 promotions |
| **Also no promotion of one congested node in place of another** | 8 views, no healthy suspension, no promotion. Admission had become stricter too |

The reversed suspicion still starts a ballot, whose fresh probes show whether the suspect has really paused. So a pause is handled as fast as before.

A link that is really broken must still be repaired (MEM8). A suspicion that lasts for two quorum timeouts therefore counts in any case.

The first version failed two new scenarios. A congested leader did not reach the witness either, so it suspended it as absent; now it leaves that to the witness's own peer. Then one
witness's suspicion sealed the group, which is worse than the suspension that it replaced; now all witnesses must agree.

## A host that withholds CPU time

A real-time process took half of node 3's core in bursts of 1 to 7 ms, under 5,000 `charging` tx/s.

| Measure | Result |
|---|---|
| Time lost within iterations (before) | The primaries stayed for 16 and 35 s. A worker with spare time is rarely in an iteration when it loses the core |
| The delay of the worker's timers | Not built: it includes the worker's own long iterations ([TEST9](bugs/TEST9.md)) |
| Run-queue time plus steal time, in the existing rules | The primaries moved after 6.8 s. But on three saturated cores a healthy node gave up half of its primaries, because a busier worker waits longer on any contended host |
| **The same in a rule of its own, with the peer's wait scaled by the ratio of the loads** | Chosen. It needs a new message, so it starts with version 6 |

It can still react to a shared core. With five processes and a generator on three busy cores, a node whose worker ran 52% and waited 48% of the time gave up its primaries in
three of three runs. A polling worker yields its core, so that wait may not have delayed requests.

Steal time is that of the core on which the worker last ran. Only a unit test covers it, because this machine cannot inject it.

## Keeping the blame

| Diagnosis | Why it ended too early | Now |
|---|---|---|
| Slow link | Without load, the median round trip fell below 2 ms | It lasts while the upper quartile of the round trips is above their minimum by more than before the diagnosis |
| Slow timers | Without load, they were late by less than 2 ms | It lasts while they are a quarter as late |

A lower limit for the round trip itself was not built: a node that is 1.5 ms away would never return.

## A host that pauses every few seconds

In logs of 24 machines under 250,000 `charging` tx/s, hosts with 20 to 50% steal time were suspended as silent and resumed 0.2 s later, 20 times in a minute. The timeout
was at its bound of 75 ms, and the gaps were 75 to 220 ms. They came every 0.5 to 9 s, so the flap damper, which forgets after 2 s, never exceeded 800 ms.

| Option | Judgement |
|---|---|
| A longer memory of the flap damper | Not built: a healthy host would wait 10 s after a few unrelated pauses, and a starved one would still return every 10 s |
| The peer counts gaps, and calls the node slow | Not built: the slow host sees gaps in its healthy peer's messages too |
| **A timeout for each peer, of twice its third-longest gap, up to 200 ms** | Chosen. In the simulator, ten pauses of 110 to 170 ms cause 3 suspensions instead of 10 |
| **A node with a CPU shortage stays out after its second suspension in 30 s** | Chosen, for longer pauses. Six pauses of 300 ms cause 2 suspensions instead of 6 |

The first version counted every gap, and so waited for a node that paused for 100 ms in each 700 ms. `FlappingNodeIsReadmittedWithBackoff` failed, and rightly: the flap
damper keeps such a node out, which costs less. Only the first gap of a burst counts now. Neither option has been measured on real hosts with steal time.

## False suspensions on a jittery network

The timeout was four times the recurring delay, but at most 75 ms. A network with a p99 of 15 to 34 ms is always at that bound, and its tail exceeds it. Raising the bound for
any recurring delay had been tried, and slowed the reaction to pauses on a busy machine ([failure_detection.md](failure_detection.md)). The new term is eight times the median
of the longest delays of 30 seconds, up to 200 ms. It stays below 75 ms unless most seconds have a delay of over 9 ms. The cost: on such a network, a real pause stalls its
group for up to 200 ms instead of 75 ms. In those logs, healthy pairs had a timeout of 30 ms, so it does nothing for their single gaps.
