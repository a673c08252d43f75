# MEMB20: a stalled worker of a last replica stops the writes of all groups

- **Found by:** the membership tester (a model).
- **Symptom:** no epoch became durable, and `status` showed the node as live.
- **Cause:** a node whose control thread answered was never lost.
- **Fix:** the group goes offline when all its witnesses report its live nodes as unreachable. A stalled worker does not report
  that it has reached the seal, so the group returns only when it runs.
- **Cost:** none.
- **Test:** `OfflineScenarioTest.StalledWorkerOfTheLastReplicaTakesItsGroupOffline` failed before the fix.
