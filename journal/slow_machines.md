# Slow disks and links

## Disks

Syncs of 650 ms stay below `disk_timeout`, but an epoch needs about four of them, so the durable lag reached its limit and all groups refused writes ([STR3](bugs/STR3.md)).

| Option | Judgement |
|---|---|
| A lower `disk_timeout` | Not built: a cluster whose disks are all slow would exclude them in turn |
| **Exclude a disk that stays behind its peer's, with a backoff** | Chosen. Equal disks never qualify, and a new leader inherits the exclusions |
| For a last replica, let the witnesses' disks make an epoch durable | Not built: it changes what a cluster recovery may trust |
| **A last replica with syncs of over a second takes its group offline** | Chosen. The other groups keep writing, but their transactions with that group fail |

## Links

The detector of slow nodes compares timers, so it missed a punctual node behind a slow link. Both ends of a slow path see the same delay. A process therefore takes its
round trip to its nearest neighbor, and compares it with that neighbor's own: only a process that is far from everybody is slow.

The first statistic was the lowest mean round trip, which missed a link with 2 to 20 ms of jitter. It is now the median of each interval's shortest round trip.

A link that several processes share is not detected. Neither can anything replace a slow arbitrator while a rack is absent.

## A crash of the arbitrator while a rack is absent

The running rack and the arbitrator are then the only quorum, and a restarted arbitrator's disk may be an old copy that lacks its vote for the other rack. Its log proves nothing about that, so the cluster waits.

The [mirror of its votes](process_crash.md) ends that wait if its host has kept running: the successor counts like one after an orderly exit, which `models/view_exit.pml` covers. The prototype was held back until copies
of mirrors were rejected. `RestartedRackTakesOverAfterTwoRestartsOfTheArbitrator` had ended in a cluster recovery with it, because service had resumed before the power loss of the arbitrator and the rack, which is a stated limit.

## Transfers of witness logs

See [STR5](bugs/STR5.md). The copy rate alone was not enough, because its minimum of 128 MiB/s exceeds a link of 1 Gbit/s. A window of pieces that follows their delay needs no setting for the link's rate.

## One file on a slow witness disk

With syncs of 1 s, `SlowDiskOfTheOnlyWitnessDelaysNoCommit` failed for two of six seeds: the first pieces were confirmed after 5 s, the witness's memory filled, and commits waited
for 240 ms. Four times larger files changed nothing. Writing the increments to the shared file too saves their syncs in each round, and all six seeds pass with 8 s of memory.

## Extra syncs of a last replica

With syncs of 1 s, a cycle of one batch and one watermark gives a durable lag of 4.1 s. A third sync in a cycle passes the 4.5 s at which the group goes offline, and
`LastReplicaWithSyncsOfOneSecondKeepsEveryGroupWriting` failed for 4 or 5 of 8 seeds. A trace of the log actor showed three causes.

| Extra sync | Change | Failed seeds |
|---|---|---|
| The control thread's next request overtook the deferred batch | That batch goes first | |
| Any ended checkpoint ended the wait for the newer watermark | Only that of a copy does, whose entries must precede it | 3 of 40, with both |
| At the first slow sync no batch had been deferred, and the same watermark was written twice | A due batch precedes a repeated watermark | 0 of 80 |

A new segment still costs three more syncs, so such a disk takes its group offline when its segment is full.
