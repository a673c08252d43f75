# MEMB73: after a rolling restart, a crash of the arbitrator cuts its log

- **Found by:** the core tester (a model).
- **Symptom:** in a group of three, a paused node could not take over after restarts of its peers and of the arbitrator.
- **Cause:** a restarted replica became primary without the records that the witness had only in memory.
- **Fix:** each live replica names the oldest record that it can supply, and the witnesses write the earlier ones.
- **Twins and cost:** see MEMB40.
- **Test:** `ArbitratorLogOfThreeScenarioTest.LogSurvivesRestartsOfThePeersAndAPowerLossOfTheArbitrator`.
