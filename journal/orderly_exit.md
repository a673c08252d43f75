# An orderly exit loses nothing

## Problem

In 0.4.0, SIGTERM to all processes lost 34 to 200 acknowledged commits in 5 of 9 runs, with exit code 0
([OPS151](bugs/OPS151.md)). A replica wrote only committed records, and only when an epoch closed. It tried to make its last
commits durable before the exit, but that needs an ack set in every group, which may be gone already.

## Options

| Option | Result |
|---|---|
| Pause all writes before an exit that needs the arbitrator (0.4.0) | It must know that the arbitrator is down. 16 of 28 runs lost commits with SIGTERM up to 500 ms after that stop. Removed |
| Every exit waits for a durable epoch | No epoch closes once one member of an ack set has crashed, so the next exit still loses. Not built |
| The successor reuses the incarnation | Stream IDs derive from it, and an old copy of the directory would revive a process that has voted since. Not built |
| The successor stands for the incarnation in a promotion | It needs a case in the fetcher, the survivor list, the former live sets, the suspension terms and the choice of a candidate. A promotion also makes one node live and needs witnesses, so a restart of all processes would put every group on the arbitrator. Not built |
| A view renames the predecessor to the successor | Chosen |

A process that has its predecessor's whole log is what a paused process is, with another name. `ClusterFacts` therefore
gives the planners a view in which the name is already replaced, and they have one new step: those groups get a new
term. Suspension terms, promotions, seals, declarations and witness sets need no change.

## Details that decided the design

- **Rename after the restore, not before.** An earlier rename would list a process that has no rows yet. To survive its
  crash, it would have to write "I have acknowledged nothing" and revoke that later, and a copy of the directory from
  that time would be a false proof. The exit record is only ever written after the last acknowledgement.
- **The record is a list of positions, and the successor checks them.** So it needs no order with the other writes, a missing or
  damaged file cannot pass, and a witness without an entry has provably acknowledged nothing. That also covers an arbitrator that
  never learned that it was a witness, after a restart of its host.
- **The record names a chain of incarnations.** A view may list a successor that exits before it learns of that view.
- **Uncommitted records go to the witness lane, not into the voter state.** They can reach 32 MiB for each partition, and the
  voter state is rewritten for each vote. A tail in shared memory, which would survive SIGKILL, is imported by that lane too.
- **A successor has no role until the rename.** A fetcher without the predecessor's suspension term could report an
  unusable log, which would start a recovery.

## One node of each group cannot always serve

The first design counted a successor as a verified voter. That breaks the promise that one restarted process may have an old copy
of its directory. With the arbitrator A and the groups {1, 2} and {3, 4}, let all exit in view v.

- Run 1: A, 1 and 3 return.
- Run 2: A, 2 and 4 return, serve and stop. A's directory is replaced by a copy from after the first exit. A, 1 and 3 return.

The three processes see the same in both runs, and must not serve in run 2. So at most one of the two racks may start by itself.
The rule gives that right to the rack of the leader: any two accepted quorums then share two voters, or one that never
restarted. `models/view_exit.pml` fails without either half of the rule. The rule replaces the one for `cluster stop`, which
needed all live nodes.

Nodes that were drained before the others exited do not vote, so they cannot start without those either. That was so before.

## Checks

- `models/promotion.pml` with exits passed over five terms once (125 s). The committed model gives runs with an exit four terms.
- The first version of `view_exit.pml` contacted one voter in each step, and passed in 483 s. It now makes each phase one step.
- The first deadline for saving was 3 × `disk_timeout`. It failed 4 of 700 simulated runs whose disks worked: a witness with 64-byte
  pieces needed longer for its backlog. Giving up protects nothing, so only a failing disk now ends the wait early.

## Found by attacking the first version

Each has a scenario that fails without its fix.

- The worker judged by its own flags whether the disk had its log. A last replica whose checkpoint had been deleted exited with code 0, and
  the group needed a backup. The log lane now answers from its index, and first writes the missing checkpoint.
- The first view came 2 s after a quorum, even if a whole group was still restoring. That ended the exit records of the others, whose commits could not become
  durable yet, so a power loss during a long restore lost them. The view now waits for one replica of each group.
- A former witness waited 20 s for an arbitrator that had stopped. A signal's drain now ends after 2 s without a durable epoch.
- A restarted arbitrator that followed the primaries unlisted recorded the ends of its logs, but wrote only the committed records. A view that it had not learned
  listed it, and its successor could not reach those ends (1 of 3,000 simulated runs). Every witness log now writes its tail.
- To save memory in a rolling restart, the successor of a suspended process briefly kept no replayed records. After its promotion, the witnesses could
  then not extend the disk of its former peer, which the simulator's check of the witness files reported. Keeping the replayed records was not enough:
  a restore replays none before its checkpoint, and counted all as durable, so they were trimmed. The tail now starts at the durable LSN.
