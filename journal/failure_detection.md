# Failure detection and the reaction to a pause

All figures are from a 32-core machine that ran other heavy work (load average 20 to 80), so p99 was
rarely below 7 ms. They rank the options; they are not results for the reference setup.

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
