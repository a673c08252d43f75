# DISK20: a stalled disk of the arbitrator stops all commits although the absent nodes are drained

- **Found by:** the tester of the core fixes (a model).
- **Symptom:** no commit, and `status` showed nothing. The fix of MEMB18 caused it.
- **Cause:** the arbitrator withheld its acknowledgements, and only a whole group could replace it.
- **Fix:** any safe witnesses replace it, as after SIGTERM. Without them, `status` names the disk.
- **Cost:** none.
- **Test:** `ViewPlannerTest.ReplacesAnArbitratorWithABadDiskIfTheAbsentNodesWereDrained` failed before the fix.
