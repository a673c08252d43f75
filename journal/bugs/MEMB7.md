# MEMB7: SIGTERM of the arbitrator moves the absent rack's log to the serving rack

- **Found by:** the membership tester (a model).
- **Symptom:** after the SIGTERM, commits were only on the serving rack. When it died, the paused rack lost thousands of them.
- **Cause:** the planner replaced a resigning arbitrator by the live nodes of any group, and the arbitrator's log ended with its process.
- **Fix:** the arbitrator stays the witness unless safe witnesses exist (DISK5), so commits wait during its restart. Before it exits, a view
  releases the absent voters. The serving rack is then a quorum, and admits the successor, which a crash does not allow. The log
  survives the restart with the fix of MEMB6.
- **Cost:** while a rack is absent and not drained, a restart of the arbitrator stops service for its duration.
- **Test:** `RackScenarioTest.CommitsWaitForTheRestartOfATerminatedArbitrator` and
  `ViewPlannerTest.KeepsADrainingArbitratorForASilentRackAndAdmitsItsSuccessor`. Both failed before the fix.
