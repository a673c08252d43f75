# Who proposes a view, and from what

## Problem

A view change must take a few milliseconds, also when the leader itself fails, while steady-state
control traffic stays linear up to 144 nodes. A proposer that starts cold has to open and
authenticate a connection to every voter first.

## Supervisors

Rejected on paper:

- All-to-all heartbeats: 20,592 per interval at 144 nodes.
- Only the leader probes, and everyone who notices its death takes over: every node sees the refused
  connection at once, so the burst of new connections is quadratic, and the ballots collide.

Every quorum has a member of the leader's ack set. So only those two or three nodes need to be ready
to propose, and they probe everyone all the time. In the simulator a killed leader is replaced within
10 ms (`FailoverTest.KilledLeaderIsReplacedAtOnce`). The traffic is 80 heartbeats per node and second
by construction; 97 were counted in the first seconds of a 144-node cluster, because the first probe
of a peer is answered with a probe.

The leader could skip phase 1 with a reserved ballot. That was not built: it does not help the worst
case, which is the leader's own death, and phase 1 is where the planner gets fresh replies.

## Departures from the starting design

| Change | Reason |
|---|---|
| Witnesses always equal the live nodes of one group, and nobody joins them later | Rule 1 becomes a check of two sets, and no witness is ever a learner. The cost: a silent witness stalls two groups for 400 ms, and its group admits no node until the suspension ends. |
| A one-group cluster recovers when all processes answer | Its only live node is a quorum by itself, so the rollback rule could never be met, and an ordinary restart would need the operator. |
| Workers are fenced explicitly before a recovery | Requiring a previously live node in each group of the new view would also fence the old generation, but the only disk that restores the restart epoch may belong to a failed node. |
| Each node probes one more peer in rotation | A broken link between two groups was otherwise invisible until a send timed out after 30 s. |

## Wrong guesses

- **The losing side of a split was suspended.** The planner failed the loser of one group, found that
  group healthy, and made its survivor the witness of all others: `2 s1 w5 | 4 s3 w5 | 5 | 7 s8 w5`.
  An incomplete group now witnesses only if a single group has a fault.
- **A split took several views.** The timeouts of the losers expire milliseconds apart, so the winner
  needed the arbitrator repeatedly. The proposer now waits up to 100 ms while some voters are
  unreachable and others only silent.
- **Any peer's evidence of a quorum was accepted.** In a split along group boundaries the arbitrator
  reached both sides, and both kept accepting requests on its evidence, which broke the 3 s bound of
  P5. The simulator and the process tests found it; the unit tests had only cut the arbitrator off.
- **Aligning each follower's probe with the leader's** should have halved the leader's wake-ups. They
  were 589 per second before and 603 after, on 24 idle nodes, so 9c73a99 was reverted in that part.

## Models

| Model | States | Time |
|---|---|---|
| `view_change.pml` | 6.3 million | 16 s |
| `view_witnesses.pml` | 7.9 million | 21 s |
| `view_witnesses.pml` with `-DMAX_TERM=5` | 42 million | 155 s |

None has a violation, and all 13 rule-removal variants have one. The witness model first required a
primary to hold every acknowledged record when it confirms a batch, and failed. That property is too
strong, because a deposed primary may read old acknowledgements late. It now applies to the moment at
which the batch is sent.
