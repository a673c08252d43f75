# Failure detection and the reaction to a pause

The first five sections used a 32-core machine that ran other heavy work (load average 20 to 80), so
p99 was rarely below 7 ms. The later ones used the reference setup on a host with varying CPU steal, in
single runs. All figures are indicative.

## Waiting, excluding and suspending

A 300 ms SIGSTOP, three trials each:

```
scripts/benchmark_faults.sh --nodes 6 --subscribers 20000 --rate 20000 --trials 3 \
  --scenario pause_node --set membership.KEY=VALUE
```

| Policy | Settings | Longest stall, ms | If the peer then dies |
|---|---|---|---|
| Wait | `min_suspicion_timeout=1s` | 308, 311, 314 | Nothing is lost |
| Exclude | `use_witnesses=false`, `exclusion_timeout=30ms` | 44, 76, 62 | Cluster recovery |
| Exclude | `use_witnesses=false`, `exclusion_timeout=100ms` | 131, 128, 129 | Cluster recovery |
| Suspend | Both bounds 15 ms, `worker_heartbeat_interval=4ms` | 31, 21, 20 | Nothing is lost |
| Suspend | Default: adaptive, 30 to 75 ms | 49, 66, 80 | Nothing is lost |
| Suspend | `min_suspicion_timeout=100ms` | 111, 128, 115 | Nothing is lost |

The last column follows from the protocol and was not part of these runs. The counts of late requests
were dominated by the other work. The stall is the timeout plus 5 to 30 ms, with or without
witnesses. No trial had a false suspension, but the 15 ms cluster had changed its leader before the
first trial, during start-up and loading.

## The adaptive timeout

Gaps between heartbeats reach 22 ms within a minute on a machine that is 80% busy, and stay under
6 ms on an idle one. No fixed timeout gives both a 50 ms stall at moderate load and rare false
suspensions at high load. The timeout is therefore three times the second-longest per-second gap of
the last 30 s. The longest gap would let one pause slow the detection of the next.

The upper bound was 200 ms at first. On the saturated machine the suspensions of a 300 ms pause then
lasted only 220 to 270 ms, so detection alone approached the 100 ms target. The bound is now 75 ms,
because a false suspension costs little. With it, 24 nodes confined to 2 cores at 5,000 tx/s for 45 s
had no error, a p99 of 44 ms, a maximum of 103 ms and five view changes, all within 0.6 s.

## A killed process closes its sockets late

Linux frees the memory of a killed process before it closes its descriptors. With about 1.6 GB per
node, two of four kills were detected by silence, and the refused connection followed 14 and 82 ms
after the suspension. The stalls were 45 to 82 ms. With about 70 MB per node they were 23 to 46 ms.

## Slow nodes

The delay of acknowledgements alone cannot identify a slow node: both ends of the pair see it, and
under overload every pair does. Each heartbeat therefore carries the lateness of its own timer, and a
peer is slow only if that is five times the observer's. Comparing round trips at the leader would
also find a slow network, but would remove a healthy remote site, so it was not built.

A node that runs for 11 ms in each 110 ms is suspended before it counts as slow, and flap damping
alone would readmit it every 10 s. A mean lateness of 10 ms now counts without late acknowledgements.

## Link resets and long transactions

Under TSan, a 16 MiB transaction failed after 30 attempts although the failure timeouts were 60 s. The
first guess, the cap on the stall timeout, was wrong: the counters showed retries but no stalled attempt.
The monitor reset the link to a busy peer after `control_timeout`, and each reset aborted the attempt. It
now also waits for `exclusion_timeout`. The defaults of both are equal.

## Asking the control thread

One timeout cannot be 30 ms for a paused process and also exceed this host's scheduling gaps of up to
80 ms. But a pause stops every thread, and a gap or a long iteration usually only one. So a worker asks
the silent peer's control thread, which reads the worker's state and CPU time from `/proc`.

| Option | Result |
|---|---|
| Query after 11 ms of silence (chosen) | A load of 2 million subscribers in groups of 3, and 17 fault trials, had 1,466 silences over 25 ms, nearly all during the load. One led to a false suspension: its control thread was pinned to the same core. It now uses another node's core |
| The control thread watches its workers and sends heartbeats for them | Not built: 100 more wake-ups per second on every node, also when nothing is late |
| A thread CPU-time clock instead of `/proc` | Not built: steal is accounted only when the core runs again, so a preempted thread would seem to compute |
| A timeout that grows with utilization | Not built: batching keeps a worker similarly busy over a wide range of rates |

The cost: a single worker that loses its core for 300 ms now stalls its group for about 230 ms instead
of 35 ms, and one that loops forever for 5 s. A computing worker gets the longer limit because a failover
only makes the next primary execute the same large transaction.

The first version left the observer's own delays out of the timeout. In a burst of host contention it
made two false suspensions in one load: the timeout was still 30 ms, because the peers' delays must recur
in two seconds. Own delays now count for 3 s. With that and the other core, 45 s of faults at up to 17%
steal had no false suspension; the two changes were not measured separately.

Own delays at first also counted while a node restored or copied. The third of ten pauses then stalled for 96 ms, and
for 63 ms in a repeat, against 35 to 40 ms for the others. A bulk load and the host were suspected, but 25 pauses alone
had no such trial. The log showed that the paused node's peer had finished its own restart 2.9 s earlier. Only a live
worker that is not restoring now counts its delays.

## Where the time goes

24 nodes in groups of 3, 250,000 tx/s, directly after the load. Ranges are over ten pauses, in ms.

| Step | Two voter syncs | Provisional views, prefaulted memory |
|---|---|---|
| SIGSTOP to suspicion | 30-44 | 30 |
| To the first installed view | 4-10 | 1.1-1.9 |
| To the clients' resends | | 0.3-0.5 (two trials) |
| To the term start, with new connections to the witnesses | | 2-6 (two trials) |
| Longest stall | 41-65 | 35-41 |

The guess that the voter files paid for metadata syncs was wrong: they were already overwritten in
place. The disk has no FUA, so each `fdatasync` flushes the whole shared device, and only a protocol
without a sync could help (view_changes.md). A lower timeout would cut the rest, at the cost of the
19 ms that a control thread has to answer.

A killed process with 600 MB refuses connections after 11 to 26 ms. A larger one is suspended for its
silence after 30 ms, so closing its sockets earlier, through a second process that keeps the address
space alive, could gain at most that and was not built.

## Wrong removals

| Symptom | Cause | Change |
|---|---|---|
| Nodes failed as slow during a restore | A restoring worker's timers are late by design | It reports no delay |
| The same at 250,000 tx/s on real machines | Probably the tolerance of four *shortest* round trips: the median under load was three times the idle one | A moving average from windows in which the peer was punctual |
| 7 and 10 of 24 nodes failed after the heal of a split between groups | A fallback supervisor started its turn just before the heal, saw no outage, and acted on old suspicions | Nodes track the outage while they do not supervise |
| A healthy node removed as slow while a node of another group restarted, at 750,000 tx/s | Disk threads had moved to the next group's core with the control thread | Only the control thread moves; no such removal in 18 further restarts |

Subtracting CPU time from a worker's lateness would also have covered restores, but would hide a core
that is throttled to a tenth of its frequency.

`pause_worker_thread` had always passed, with a stall of 2 ms. It stopped `civetweb-worker`, a thread of
the HTTP server. The stall figure showed that, and a test now requires the suspension.

## A lossy node that is the last live replica

If the healthy peer is suspended first, the lossy primary must admit it before it can leave. Each retransmission exceeded
`learner_timeout` and ended the term, so the admission started again. A node that has diagnosed its own loss now gives
a learner the quorum timeout. `NodeWithTenPercentLossStaysOut` with groups of 2 failed for 6 of 24 scenario seeds
before, and for 1 after. In that one the learner needed 37 s to catch up, probably because of the scenario's window of 1 KiB.

## Fewer settings

Six of the settings were varied by no test, benchmark or deployment advice, except to satisfy a rule that tied them to
another one. Four are now constants and two are multiples of `min_suspicion_timeout` and `control_timeout`. With the two that
witnesses made unnecessary, 11 of 19 remain.
