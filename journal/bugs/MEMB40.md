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
- **Why that limit stays:** the watermark now waits for the witnesses' syncs, so only a slow or bad witness disk leaves the gap. Waiting for that disk too would break the promise that one failing disk stops no durable epoch.
  The loss needs that fault, a total power loss, and the loss of the group's only complete disk.
