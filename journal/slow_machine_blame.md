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

Steal time is that of the core on which the worker last ran. Only a unit test covers it, because this machine cannot inject it.

## Keeping the blame

| Diagnosis | Why it ended too early | Now |
|---|---|---|
| Slow link | Without load, the median round trip fell below 2 ms | It lasts while the upper quartile of the round trips is above their minimum by more than before the diagnosis |
| Slow timers | Without load, they were late by less than 2 ms | It lasts while they are a quarter as late |

A lower limit for the round trip itself was not built: a node that is 1.5 ms away would never return.

## False suspensions on a jittery network

The timeout was four times the recurring delay, but at most 75 ms. A network with a p99 of 15 to 34 ms is always at that bound, and its tail exceeds it. Raising the bound for
any recurring delay had been tried, and slowed the reaction to pauses on a busy machine ([failure_detection.md](failure_detection.md)). The new term is eight times the median
of the longest delays of 30 seconds, up to 200 ms. It stays below 75 ms unless most seconds have a delay of over 9 ms. The cost: on such a network, a real pause stalls its
group for up to 200 ms instead of 75 ms.
