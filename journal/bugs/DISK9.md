# DISK9 = MEMB10: a broken link to the arbitrator seals and unseals a group forever

- **Found by:** the durability and membership testers (models).
- **Symptom:** 16 views a second, and no write in any group.
- **Cause:** a witness's suspicion started the seal, and the proposer's own probes cancelled it.
- **Fix:** the same suspicion keeps every proposer from cancelling the seal, and lets it complete. The replica returns only when
  neither it nor a process that it needs reports a broken link (`ClusterFacts::is_link_broken`).
- **Twins:** MEMB13, MEMB17 and MEMB20. A refused connection no longer removes an absent voter (DISK5).
- **Cost:** the group is offline until the link works. Before, it did not commit either.
- **Test:** `OfflineScenarioTest.GroupStaysOfflineWhileItsReplicaCannotReachTheArbitrator` failed before the fix.
