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

## Syncs in a view change

Both Paxos phases waited for `fdatasync`, which takes 80 to 316 ms on a busy disk. That explained the
worst stalls: 100 ms after a kill and 710 ms after a pause.

| Option | Syncs in the stall | Result |
|---|---|---|
| The leader skips phase 1 with a reserved ballot | 1; 2 if the leader fails | Not built. Phase 1 is also where the planner gets fresh replies. |
| Promise from memory; recovery ballots outrank all others | 1, for any proposer | Built. |
| Accept every view from memory; only durable epochs wait | 0 | Unsafe. After `1 2` becomes `1`, all but node 1 lose power. The disks look like a power loss with node 1 absent, so the others recover while node 1 still serves. Only a clock, or never recovering without a node, would prevent it. |
| Use a view from memory only if each ack set contains an earlier one | 0 | Built as provisional views. The recovery that fences the old view fences this one too. |

A failure shrinks the ack set, so a killed node is now suspended first. That costs one more view and a
witness log for the duration of two syncs.

With every voter store blocked, the simulator commits again within 15 ms of a kill and 50 ms of a pause
(`VoterScenarioTest`); before, it could not commit at all. On 24 real nodes in groups of 3 at
250,000 tx/s, suspicion to first install fell from 4-10 ms to 1.1-1.9 ms (16 and 14 trials on a shared
machine, so indicative). The two changes were not timed separately.

The syncs had also given every probe reply time to arrive. Without them the plan would rest on the
fastest quorum, which need not contain the witnesses, so the proposer waits up to 5 ms for a plan that
equals the expected one.

A group's last replica belongs to every quorum, so its stalled disk blocked all view changes. Counting
it as the one rolled-back disk would have used up that tolerance. The proposer instead checks that no
recovery round could miss the proposal, with any one synced disk rolled back.

## A rolled-back only live node

| Option | Result |
|---|---|
| Always wait for the operator | Every ordinary restart of a degraded one-group cluster needs a command. |
| The arbitrator records the watermark while it is reachable | A copy taken after the arbitrator's loss is indistinguishable from a power loss at that moment. |
| No epoch is durable until the arbitrator has synced it | Built. Writes stop when a node and the arbitrator are both down, which is two of three processes. |

Other groups' watermarks already reveal the rollback of a last replica, with one gap: a live node that
was just admitted has an old watermark too. Recovery now waits for the remaining disks in that case.

## Later witnesses

| Option | Result |
|---|---|
| Witnesses never change (the first version) | A silent witness stalled two groups for 400 ms and was then failed, so case 33 ended in a cluster recovery. |
| New witnesses catch up as learners (the starting design) | Not built: two views with a sync between them, a log transfer during the stall, and a primary that must pin the whole log. |
| Former witnesses keep their part of the log | Built: one provisional view and no transfer. The second pause of case 33 stalls a write for under 50 ms. |

With two groups there is no third set. While one node of each is paused, a commit can reach only their
two peers, so no design both commits and survives the death of those peers. The witness is still failed
after 400 ms there, because a split looks the same and must be resolved within 1 s.

## Departures from the starting design

| Change | Reason |
|---|---|
| Witnesses always equal the live nodes of one group | Rule 1 becomes a check of two sets, and no witness is ever a learner. The cost: that group admits no new node until the suspension ends. |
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
| `view_change.pml` | 8.3 million | 56 s on a saturated machine |
| `view_provisional.pml` | 2.5 million | 21 s on a saturated machine |
| `witness_replacement.pml` | 4,897 | under 1 s |
| `view_witnesses.pml` | 7.9 million | 21 s |
| `view_witnesses.pml` with `-DMAX_TERM=5` | 42 million | 155 s |

None has a violation, and all 20 rule-removal variants have one. The witness model first required a
primary to hold every acknowledged record when it confirms a batch, and failed. That property is too
strong, because a deposed primary may read old acknowledgements late. It now applies to the moment at
which the batch is sent.

## First contact

On 48 machines with TLS, 3 of 8 starts suspended or failed healthy nodes 0.66 s after `cluster init`. The
probable cause is that the supervisors' handshakes with all peers exceed `control_timeout`. A peer that has
never replied now gets three times that timeout.
