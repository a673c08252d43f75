# MEMB62: no log is kept for a drained rack while the arbitrator is down

- **Found by:** the developers (models), who listed it as an exception to P1.
- **Symptom:** after the drain of one rack and a crash of the arbitrator, new commits were only on the other rack.
- **Cause:** a drained node did not count as a possible survivor, so one rack was a safe ack set.
- **Fix:** it counts. Commits wait until an arbitrator runs, a whole group is live, or the operator declares the arbitrator stopped.
  A drained node still does not vote, so the live nodes admit any new arbitrator. `drain` refuses if it would start that wait.
- **No fix for a declared rack:** in run 1, rack B and the arbitrator are destroyed. In run 2, they are only switched off. Rack A
  sees the same, and waits in both. The declaration exists to end that wait in run 1, and every commit after it is on A alone.
  If it is given in run 2 and A is then destroyed, no process has those commits. So a declared node is a lost node.
- **Cost:** an outage for as long as the arbitrator is down while every group has a drained node.
- **Test:** `RackScenarioTest.DrainedRackTakesOverAfterACrashOfTheArbitrator`, which replaces a test that required the commit, and
  `DrainOfTheLastWholeGroupIsRefusedWithoutTheArbitrator`.
