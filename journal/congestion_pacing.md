# Pacing on a host that limits the packet rate

## Problem

48 virtual machines of 2 workers completed 497,000 `charging` tx/s as one cluster, and 1,005,000 as eight clusters of 6. At 250,000 tx/s the large cluster failed 115,000 requests.
Each host made about 20,000 socket writes a second at any rate, which took 40% of its four cores in the kernel and in its tunnel. A host that lost half of its CPU time made 10,000, and its group fell behind.

The [pacer](scaling.md#2-packets) did nothing, for two reasons. It waits for a saturated worker, and these were mostly idle. And it counts only a worker's own connections, which since
the [shared connections](shared_connections.md) are those to its replicas.

## Options

| Sign of costly packets | Verdict |
|---|---|
| The time in `send` | Most of a packet's 80 µs is spent in another process |
| A fixed budget | It delays requests where packets are cheap |
| TCP's smoothed round trip | It includes delayed acknowledgements, which pacing itself prolongs |
| The round trip itself | A distant but fast network would be paced for no gain |
| **The rise of the round trip to the nearest process** | Chosen. The control thread already measures it, with unpaced heartbeats |

On those hosts, the median of that round trip was 1.2 ms at its lowest, 1.9 ms when idle, 2.9 ms in the small clusters under load, and 6.6 to 11.6 ms in the large one.

One interval applies to all links of a node, and the other ends follow it. The guard sends no more often, and the client's timeouts for confirmations grow with it.

## Measurements

10 nodes of 2 workers on 8 cores, with `charging` at 8,000 tx/s. Delay lines raised the round trip from 1 to 3.5 ms, which looks like a queue although packets stay cheap. So this shows
the mechanism and its price, not its gain. One run each:

| `congested_flush_rate` | Writes a second of a node | Interval, ms | p50; p99, ms |
|---|---|---|---|
| 0 | 5,400 | 0 | 24; 47 |
| 1,000, counting the writes to replicas | 1,300 | 36, its limit | 94; 173 |
| 1,000 | 3,100 | 7 to 9 | 28; 51 |

The writes to replicas alone used up the budget, so they no longer count.

On the 48 machines, one run each:

| `congested_flush_rate` | Completed of 1.2 million tx/s | At 250,000 tx/s: errors; p50; p99, ms |
|---|---|---|
| 0 | 439,000 | 138,027; 108; 1,003 |
| 4,000 | 592,000 | 11,995; 65; 199 |
| **2,000** | 1,011,000 | 2,019; 80; 173 |

A collector still made 17,000 to 23,000 writes a second. The probable cause is that the guard's immediate frames flush its links and do not count, so its own interval stays short, and with it
that of its rounds. The leader's interval was an eighth of the others' in the local run too. Counting them on shared connections has not been tried.

## A path that becomes longer

The baseline was the lowest round trip since the start, so a path that became permanently longer was paced until a restart.

| Option | Verdict |
|---|---|
| The baseline is the minimum of the last minute | Not built. The pacing needs a remaining queue, which would become the next baseline. The queue would grow in each window until nothing was paced |
| Drain the queue once a minute, as BBR does | Not built. Each drain would delay requests by up to 50 ms |
| **Only a delay above the last minute's minimum counts, but then with its whole rise** | Chosen. With a constant delay the pacing fades. A queue that returns is drained to its former level |
| **30 s without load also reset the baseline** | Chosen. Otherwise the jitter of a longer path would keep counting with the whole rise |

In the unit tests' model, the pacing ends within two minutes after the round trip rises from 1.2 to 1.9 or 6 ms. A real queue, which gives 9.2 ms without pacing, stays below 4 ms for an hour.
