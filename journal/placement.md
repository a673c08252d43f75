# Placement and resizing

## Problem

`cluster init` fixed the groups, and partition numbers were arithmetic on the node count. Growing needed a
backup and a restore, and under skew the worker with the hottest partition saturated first.

## The unit that moves

| Option | Outcome |
|---|---|
| Ranges of slots, moved between partitions by transactions | Not built. Outcomes, sessions, prepared transactions and unique key entries all belong to a partition, so each would need a rule for splitting, and every request a check of the slot's owner |
| **Whole partitions, with several for each worker** | Chosen. A move is a learner in another group followed by a failover, and the request path has no new check. The price is a fixed partition count, and that the hottest partition cannot be split |

Six partitions for each worker allow 4 nodes to become 24.

## Durability of a move

The target's acknowledgements are enough for P1 but not for P2: after the switch, its disks must restore the
watermark. So the target writes a checkpoint, and its epoch reports include the copy, before the view changes
the owner. The model has a mutant for each way to get this wrong; the least obvious one counts a copy that is
behind a report which the node has already sent.

## The cost of six times as many partitions

| Step | Effect |
|---|---|
| One row allocator for each partition | 9% more memory, and the test of the memory limit failed |
| One allocator and one limit for each worker | Row memory as before |
| Resident memory was still 29% higher on 24 nodes | A node with 350 MB of rows held 519 MB instead of 418 MB |
| The retained log divided among the partitions | 472 MB |
| One record buffer for each worker; disk buffers shrink after a bulk load | 413 MB |

Latency was another matter. These are worst p99s of single runs of 4 or 5 s on 24 nodes, on hosts whose noise is
as large as some of the differences:

| Partitions for each worker | `telco` at 2.5 million tx/s, ms | `charging` at 250,000 tx/s, ms |
|---|---|---|
| 1 | 4.0, 12 | 2.2, 5.2 |
| 2 | 3.9 | 3.2 |
| 6 | 5.9, 8.5, 18 | 4.0, 4.3, 5.2 |

The cost was not profiled. The default aims at 48 partitions: six for each worker of a small cluster, and two from 17
workers on. While partitions moved at 2 million tx/s, the p99 of a 4 s run was 9 to 38 ms.

## The balancer's first version

It acted on every interval. Nodes report at different times, so each start or end of a load looked like skew
for a second. `bench verify` on 24 nodes caused eight changes in 1.2 s, each of which ended its scans, and it
failed five times in a row. With three uneven intervals as the condition, five partitions still moved two or three
times after a bulk load: the same difference in report times had made the growing groups look uneven. The leader
now needs steady sizes and eight uneven intervals, and waits while a scan is open for longer than one.

## Latency during a resize

The goals were a p99 of 5 ms and a stall of 50 ms, within 45 s for each step. The steps take 3 to 7 s and miss the first
two; the stalls were 44 to 279 ms. The copy's pacer watches only its own partition's commits, and nothing limits the
moves of the whole cluster, so twelve copies and their checkpoints run at once. One run with smaller pieces and one move for
each group met the stall goal and had a p99 of 4.6 ms. It is not the default, because an exchange needs two moves and the
copy settings also apply to a rejoin. A rate limit for moves alone is the next thing to try;
[copy_rate.md](copy_rate.md) continues from there.

## Balancing by load was removed

It acted at any utilization, 13 s after a load began. On 24 nodes, in one run of 20 s each:

| Load | 0.2.0 | Without it (14c353f, with the later changes) |
|---|---|---|
| `telco`, 1.25 million tx/s | 5 views, a stall of 157 ms | No view, 32 ms |
| `charging`, 200,000 tx/s | 3 views, 125 ms | No view, 17 ms |

It could have stayed for workers near their capacity, if it raised the rate that meets 5 ms. These are worst p99s in ms of
3 s of `telco`, with `-O2`. The balancer ran beforehand at a low rate, so its own stalls do not count.

| 24 nodes, one run | 1.8 million | 2.2 | 2.6 |
|---|---|---|---|
| Not balanced | 8.1 | 12 | 123 |
| Balanced | 15 | 69 | 89 |

| 6 nodes, three pairs side by side | 600,000 | 700,000 | 800,000 | 900,000 |
|---|---|---|---|---|
| Not balanced | 3.5, 3.3, 4.6 | 2.9, 3.7, 5.2 | 77, 16, 4.8 | 18, 5.4, 35 |
| Balanced | 3.5, 3.7, 3.0 | 4.6, 3.7, 3.4 | 7.7, 4.0, 4.7 | 83, 9.5, 11 |

Six nodes may gain one such step; an earlier single run before and after balancing suggested more (55 and 6.2 ms at 900,000).
The ranges overlap, and 24 nodes gain nothing, because a worker has only two primaries there. A trigger near capacity was not
built: a worker's busy time does not show it, since it fills spare time with smaller batches. If a small cluster needs that
step, changing primaries within a group is the part to bring back, because it copies nothing.

## A group without partitions

Killing both nodes of a new group during its first copy stopped the cluster, and restarting them caused a cluster recovery.
A retiring group had the same window after its last move. Every quorum needed a member of every ack set, but that rule exists
to fence commits, and such a group has none. It is now left out of quorums, of the recovery's fence and of the silent-group
rule. The watermark still waits for its disks, which a move needs. The leader leaves it in the view of the last move, because
the supervisors are the leader's ack set.

## Found by the simulator

- A new group that lost all its nodes before it had a partition crashed the planner, which tried to seal it.
- A power loss in the milliseconds after a node was added made recovery wait for that node's watermark. The
  view now marks nodes that have never been live.

Two message types also got the same number in parallel changes, which only a failed decode revealed.
