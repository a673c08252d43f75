# OPS86: a stalled disk of the arbitrator alternates the witnesses every 2 s

- **Found by:** the tester of the operator's tools (a model).
- **Symptom:** over 50 views in 30 s, while one rack was drained.
- **Cause:** only a log that the arbitrator held revealed the stall, so it looked healthy after each release.
- **Fix:** an unsynced voter state counts too. After a drain the arbitrator is no longer replaced at all (MEMB62).
- **Cost:** none.
- **Test:** `ViewPlannerTest.ReplacesAnArbitratorWithABadDiskIfTheAbsentNodesWereDeclared`. It first passed without the fix,
  because it left the bad witness disk in the report.
