# RST8: a cluster with only a recovery quorum waits without a reason

- **Found by:** the restarts tester (a model), from the simulator's seed 4600000685 (MEMB248).
- **Symptom:** every voter runs after a power loss, and one witness has every commit in memory. No view follows, and `status` gives no reason.
- **Cause:** a restarted node restored its disk only with a quorum of verified voters or the arbitrator's log. The next view needed its promotion, because
  `would_lose_quorum` dropped every plan without it, and set no blocker.
- **Fix:** it also restores once a proposer reports a recovery quorum. A proposer with such a quorum and no plan names the groups whose replicas it awaits.
- **Cost:** none.
- **Test:** `BlockerScenarioTest.RestartedNodesRestoreWithOnlyARecoveryQuorum` and `WaitForTheRestoreOfRestartedNodesIsReported`.
