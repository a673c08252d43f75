# CHK33: a node that dies during an upgrade blocks its replacement and `cluster finalize`

- **Found by:** the third tester of the fixes (a model). It is a regression of the fix of [ADM16](ADM16.md).
- **Symptom:** with a subscription and the active version 5, `cluster reconfigure` waits for the dead node to retire, and `cluster finalize` for its answer.
- **Cause:** before version 6, only the retiring node's own report could release it.
- **Fix:** a leader that supports version 6 gives the proof, whatever the active version. Apart from retiring nodes, followers no longer record the epochs of views, because one that had missed announcements would give a false proof as the next leader.
- **Rejected:** a `cluster finalize` that omits the dead node. If that node returned with 0.5.0, it could not join to supply its log.
- **Cost:** none. A leader of 0.5.0 gives no proof, but its upgrade ends that wait.
- **Test:** `RetirementTest.AbsentNodeRetiresBeforeFinalizationWithTheProofOfAnUpgradedLeader`, `SubscriptionTrackerTest.NewLeaderIgnoresEpochsFromItsTimeAsAFollower`, and the script `chk33_dead_node_blocks_upgrade.py`.
