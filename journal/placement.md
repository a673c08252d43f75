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
two; `docs/placement.md` has the figures. The copy's pacer watches only its own partition's commits, and nothing limits the
moves of the whole cluster, so twelve copies and their checkpoints run at once. One run with smaller pieces and one move for
each group met the stall goal and had a p99 of 4.6 ms. It is not the default, because an exchange needs two moves and the
copy settings also apply to a rejoin. A rate limit for moves alone is the next thing to try.

## Found by the simulator

- A new group that lost all its nodes before it had a partition crashed the planner, which tried to seal it.
- A power loss in the milliseconds after a node was added made recovery wait for that node's watermark. The
  view now marks nodes that have never been live.

Two message types also got the same number in parallel changes, which only a failed decode revealed.
