# A machine that loses CPU time

## Problem

On 24 machines, refusals followed the steal time of one machine: 20% of the requests at 40% steal. It stayed live, because a node
counts as slow only if its timers are later than four round trips.

## Options

24 machines, 250,000 `charging` tx/s, one run. Real-time processes took 40% of each core of node 11, in bursts of 1 to 7 ms.
Each row lasted 12 s. Other machines had 10 to 14% steal.

| Node 11 | Errors | CPU time of its worker, % | Of its peer's, % |
|---|---|---|---|
| Loses 25%, directly after the generators' start | 243,000 | 59-66 | 63-73 |
| Keeps its two primaries | 83,000, all in the first 6 s | 51-60 | 60-73 |
| Keeps one | 6,900 | 46-50 | 73-80 |
| Keeps none | 4,700 | 27-36 | 82-87 |
| Is suspended | 139,000 | 0 | 86-94 |

A suspension is worse than no primaries, because the peer then feeds two witnesses. The gain over doing nothing is uncertain: the
first two rows may still show the start of the load.

## Detection

A node compares the time for which a worker had work and no core with that of its peers. Load alone does not raise it. No node
reacted on a shared 32-core machine during loads, pauses, rack losses or twice the capacity. With a busy loop on its worker's
core, a node gave up its primaries within 5 s.

## What failed

In the ten-minute run on 24 machines, no node reacted, although two lost 26 to 38% for 10 s or more and requests were refused. I had
taken the thresholds from `loop_busy_nanoseconds_total` summed over all threads, which overstates the worker's share. The likely
cause is that such a worker is busy for less than 90% of the time, because its wake-ups and packets are late too. Next: record the
worker's own busy time under real steal, and try the delay of its requests as the sign of saturation.

## Workers with spare time

On 24 virtual machines, hosts with 50% steal kept their primaries, because their workers were only 16 to 28% busy. A second rule therefore relates the lost time to the busy time. It has
only run in unit tests.
