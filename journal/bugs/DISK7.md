# DISK7: a bad disk on one last replica stops writes in all groups

- **Found by:** the durability tester (a model).
- **Symptom:** every group refused writes after `max_durable_lag`.
- **Cause:** the durable epoch waited for that disk, and only an unreachable replica started a seal.
- **Fix:** the group goes offline after four fifths of `max_durable_lag`, unless a peer runs. An offline group sends no copy, so
  the replica returns despite its disk when a peer that needs one starts.
- **Cost:** reads of that group stop. With one group, or the last online one, reads continue as before. Writes of all groups can
  still stop during the copy, and if all replicas of a group run with bad disks.
- **Test:** `OfflineScenarioTest.BadDiskOfTheLastReplicaTakesOnlyItsGroupOffline` and
  `EmptyPeerCopiesFromAnOfflineReplicaWithABadDisk` failed before the fix.
