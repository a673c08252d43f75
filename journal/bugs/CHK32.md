# CHK32: a pause of 1.3 s of the last replica fails reads and new writes

- **Found by:** the third tester of the fixes (a model). It is a regression of the fix of [LIN9](LIN9.md).
- **Symptom:** a read fails with 57P03 after 1.2 s of a pause, which 0.5.0 waited out.
- **Cause:** the arbitrator's lack of a quorum counted like a node's report that it does not serve, so calls failed 250 ms later. But it lacks one in a pause too.
- **Fix:** on that evidence alone, calls end 2.8 s after the last notification of a serving node, which precedes any split.
- **Rejected:** counting from the first unanswered request. An idle client sends it up to 1.25 s into a split, which would exceed the 3 s of P5.
- **Cost:** a client cannot tell a pause from a split, and P5 takes precedence. The last notification is up to 1.25 s old, so calls outlast a pause of 1.5 to 2.8 s, and no longer one.
- **Test:** `ScenarioTest.ReadOutlastsAPauseOfAllDataNodes`. `ScenarioTest.IdleClientIsRefusedInTimeOnASideThatHasOnlyTheArbitrator` checks the other bound.
