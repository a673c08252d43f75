# When a restart needs the operator

## Problem

Three restarts waited for `declare-stopped`, although the docs said that the cluster starts, and `status`
did not say which command to run.

| Case | Decision |
|---|---|
| Every process runs, and the arbitrator or a data node has an empty disk | Starts by itself |
| All nodes of a group died at one instant, and one returns | Waits, and prints the command |
| After a site's power loss, only the arbitrator and one rack return | Waits, and prints the command |

## Every process runs

A recovery round had to intersect every quorum even without one rolled-back voter. In the view
`1 s2 w3 w4 | 3 4`, node 3 and the arbitrator are a quorum, so an empty arbitrator blocked it for good.
A one-group cluster with one replaced disk waited in the same way.

That rule guards against a later view that an absent process uses. If all processes answer, there is none,
which was already the argument for the only live node of a one-group cluster. The round now needs every
voter that still has its state.

The first version asked for any one such voter. With all data directories unmounted, the arbitrator would
have been enough, and the nodes would have started an empty database. It now asks for a data node.

That left one wait, which the simulator found once it no longer played the operator: the only live node of a one-group cluster loses its disk just
after its peer was excluded. The peer's disk and the arbitrator's watermark show that nothing durable is lost, so
this case now starts too.

## The two waits

| Option | Why not |
|---|---|
| Treat a refused connection as proof that a process has stopped | A firewall's reject rule looks the same. The recovery would discard commits although a node of each group has them, which breaks P1 |
| Start after a timeout | The same, for a long partition |
| Start from one rack if the arbitrator has restarted too | The disks look the same if only that rack and the arbitrator lost power, and the other rack is cut off with all commits |

The printed command names the awaited processes and all other listed ones that do not answer. With only the
awaited voters, the next step of the recovery would wait for a suspended node. No command is printed while a
group has no running process, or if no disk restores the epoch, because a declaration would not help.

## Unreadable blocks

A read error of one log block made opening the data directory fail, and the node retried forever.

| Option | Judgement |
|---|---|
| Every EIO is damage | A short outage of the whole disk would cut the log of a last replica |
| Damage after N retries | The same for a longer outage |
| Damage if three reads fail while a probe file can be written and synced after each | Built |

A read ahead can touch a bad block that the restore does not need, so the reader then repeats the exact range.
