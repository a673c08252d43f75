# Epoch statuses after a fork

A rack is cut off, and the other side is declared stopped. In 0.4.0 the rack kept every epoch that it had entered as `durable`, and called
all later ones `lost`. Both could be false ([OPS44](bugs/OPS44.md), [MEMB175](bugs/MEMB175.md)).

## Why two statuses cannot be exact

The rack sees the same whether the other side was destroyed at the split or went on to serve. In the first run P1 requires the open epochs, with
records that the rack does not know to be committed. In the second run those epochs have further commits, and a resent write of the rack's log can run
again in any later epoch. `models/history_fork.pml` fails for each way to avoid a third status.

| Option | Why not, or why |
|---|---|
| Restart from the watermark | Breaks P1 if the other side did not serve |
| Ask the operator whether it served | The default would stay false, and so would a wrong answer |
| Bound the epoch of a second execution | A stored ID may be executed for 24 hours, and refusing it after a failover is an application error |
| **The status `unknown`** | Never false. The outcome table is part of the kept log, so the ID's answer is exact |

## The bounds

Each partition reports the last close that it knew to be committed when it became the first primary of the remaining history, and whether a transaction
lay beyond it. The minimum is the last common epoch.

- The watermark alone was the first idea. A restarted rack that is promoted from the arbitrator's log has an old one, and a node can hear the other side's.
  It remains as the bound of a group that cannot report, and the other groups limit it.
- A backup's records looked safe, because their primary is on the other side. But that primary can crash before its witnesses have them. So under
  load the later epochs of the generation are nearly always `unknown`, although almost all their commits are gone. That is the cost.
- The watermark does not advance until a view has the bounds. A power loss before that view is then an ordinary recovery.

## Clients of 0.4.0

That library derives `durable` or `lost` from the view, and sends no epoch to a server. Its only other answer is the error for an epoch of another cluster, which
depends on the cluster ID in the view. So the generations after a fork count from another offset, and such a client gets a view with an ID that selects it.
It then refuses all earlier epochs, and works as before for the new ones. Refusing its connections, or never answering, would have stopped the application.

## What the simulator found

The first scenario with a load and a side that had served failed in three further ways.

- **Part of a transaction survived.** A suspended backup stays a learner, so frames that arrived after the heal gave each partition another prefix of the other history.
  A log with a term that no remaining view has now makes the generation end at the last common epoch.
  That was not enough. With three groups of real processes, 6 of 26 declarations still left part of a transaction. The other side had suspended the rack's nodes in several views, and the
  late records of a group whose term had not changed yet depended on commits of another group that the rack lacked. Each `LogBatch` now names its sender's view, which counts as the same evidence.
  A remaining primary can get late votes and decisions instead. A workaround, since removed, relayed nothing while an acknowledgement was overdue, so that the declaration discarded those records. None of 25 declarations failed afterwards.
  The first rule counted every acknowledgement that took 30 ms. Under overload on a slow network that cost 4% of the rate, and failed
  `CompletesItsCapacityOnASlowNetwork` (85,679 commits, against 88,964 without the rule). The limit then was twice the last
  acknowledgement's delay, between 30 and 60 ms (88,536 commits; with up to 120 ms, 87,841). Requiring 30 ms of silence instead (18d2b5a) failed
  `PausesInTurnCauseNoErrorWithLimitedBandwidth` with a durable lag of 1,320 ms. That figure follows any change of timing: it is 960 ms without a rule, and 800 ms with the last one, against a limit of 1,000.
  It was no proof: a message can overtake the view on the other side, and an idle primary has no overdue acknowledgement.
- **`get_durable_epoch` returned a revoked epoch** until the first one of the new generation, because a client keeps its highest. Servers now send at least the empty epoch that precedes the generation.
- **A conflict was reported for a kept commit.** The other side ran the resent write again, and it failed. That cannot be avoided for the reason above, and docs/guarantees.md says so.

## Dependencies on views

`VoteOvertakesTheViewOfTheOtherSide` showed the remaining race at its first run. A participant prepares in a view without the rack. The home has not installed
that view, so its batch with the decision names the common one. The rack then has the decision without the prepare.

A vote, handoff, decision or acknowledgement states that the ack set of the sender's view has a record. The rack has it too only if that view is common to both histories.
So each worker keeps the highest view that it has installed or seen named, as a Lamport clock, and these messages and each log batch name it (`ViewDependencies`).
If no remaining worker has seen a discarded view, every kept record depends only on records that the rack has. Otherwise only the common epochs are kept.
Steps and status requests name none: a prepare has no effect without a decision, and presumed abort is always safe for the log that answers.

| Option | Why not, or why |
|---|---|
| Hold a message until its view is installed | A node whose control thread is late would stall all its transactions at every view. Backups would still need the evidence, because they follow a stream ahead of their view |
| One marker frame for each link and view | No bytes in each message, but a reset link can lose the marker without a report |
| A log record for each new view | It would follow the log through exits and fetches by itself. But the buffer can be trimmed past it, so it needs a field in each snapshot too |
| **A field in each message, and the set of later views in the worker** | Four bytes and one comparison. The exit record and each fetched piece carry the set |

Three details were wrong in the first design:

- A message that waits under the reply rule may be confirmed by the ack set of a later view. Its field is written when it leaves.
- One maximum is not enough. A message of a remaining node that has already installed the declaration's view would hide the discarded ones.
- The evidence was only in memory. A SIGTERM to the rack before the declaration kept the records and lost the evidence.

A crash needs nothing: the uncommitted records are gone, and a promotion from disk uses the log of a live witness, which has seen the same batches.

Reading the planner then showed two ways in which the evidence was ignored. A scenario reproduced a partial transaction for each.

- If some partition had closed no epoch of the generation, as during a restore, all open epochs were kept. The generation is now discarded entirely.
- A seal or a returned group raised the kept epoch, because only the seal restores that group. It no longer does. The recovery then needs a disk of the sealed group, as after a
  power loss. The first attempt waited for ever, because the disks of nodes that were silent at the declaration counted for nothing. They now count for a sealed group, up to the
  common epoch: the remaining side has written nothing for that group, so no two of its disks can differ there.
