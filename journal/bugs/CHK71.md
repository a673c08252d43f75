# CHK71: `cluster finalize` succeeded while a process of the standby was down (fixed)

- **Found by:** a tester of recent fixes (a model), as a gap in the fix of [KB44](KB44.md).
- **Symptom:** a node of the standby stopped for a rollback, the finalization succeeded 5 s later, and the node could not follow with 0.5.0.
- **Cause:** `ProtectionTracker::find_common_version` used the last report of each process, whatever its age.
- **Fix:** a process without a report in the last 500 ms counts as silent, so the command is refused.
- **Cost:** none.
- **Test:** `ProtectionTrackerTest.CommonVersionNeedsARecentReportOfEveryProcess`.
