# MEMB40: a power loss leaves a gap in the witness log

- **Found by:** the tester of the core fixes (a model).
- **Symptom:** a replica that was absent during a power loss could not take over afterwards.
- **Cause:** the witnesses had their newest records only in memory, and the recovered primary had an empty log buffer.
- **Fix:** a record that the witnesses have not synced stays in the replicas' memory, and in the part of their log that a restore
  replays. The witnesses report their synced LSN to every live replica in each epoch. A checkpoint waits for it, and every restore
  beside an absent replica keeps the end of its replay for the backfill.
- **Twins:** MEMB70 to MEMB73. A clean exit synced its tail before the earlier pieces, and now waits for them. A backup
  that restored after a recovery kept no records, and could not replace a primary that stopped before the backfill
  (`BackupSuppliesTheBackfillAfterARecovery`).
- **Limit:** after a power loss, the records that the witnesses had not synced are only on the primary's disk until the backfill
  ends. That is the state which P2 describes: the group has one complete disk. Closing it would make the durable epoch of the whole
  cluster wait for the disk of each witness, so one stalled disk of the arbitrator would stop all writes.
- **Cost:** up to 40 MiB of memory for each partition after such a restore. Two small messages in each epoch for each partition, replica and
  witness. With witnesses, a short checkpoint takes about three epochs longer.
- **Tests:** `WitnessLogScenarioTest.NodeThatIsAbsentDuringAPowerLossTakesOverAfterIt` and `CheckpointWaitsForTheStalledDisksOfTheWitnesses`.
- **Failed attempt:** one unconfirmed notice at the start of each checkpoint. It missed stalled disks, new witnesses, copies and restarts.
- **Remainder, fixed:** the watermark skipped a witness whose disk was slow or bad. With a rack absent, a durable epoch was then on one disk, and a power loss with the loss of
  that disk left the cluster waiting. The only witness of a group with one counted disk is no longer skipped. Several witnesses are a whole group, whose own log needs one
  of their disks anyway, and a view replaces them after `disk_timeout`.
- **Its cost:** while a rack of two is absent, or a node of a cluster of two, a slow disk of the arbitrator delays durable epochs, and a failed one stops writes after `max_durable_lag`.
  Before, they stopped only when the arbitrator's memory was full. Nothing changes with two counted disks.
  An excluded disk also makes the arbitrator the second one. If its disk stalls too, durable epochs wait for `disk_timeout`, after which a view releases it, and no write is refused.
- **Considered, not built:** adding the nodes of the remaining rack as witnesses beside the arbitrator would keep both promises, but every rule of the witness planner assumes whole sets.
- **Its tests:** the script of MEMB40, and `WitnessFileScenarioTest.StalledArbitratorHasEveryDurableEpochOfALostLastDisk`. Three scenarios of that class required the skip. They still do with three
  replicas, and require the wait with two. `StalledSecondDiskWithoutAReplacementStopsWritesUntilItRecovers` and `ExcludedDiskAlsoMakesTheArbitratorTheSecondDisk` check the cost.
