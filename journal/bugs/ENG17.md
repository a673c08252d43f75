# ENG17: a skipped write makes a program depend on an offline group

- **Found by:** the engine tester (a model).
- **Symptom:** `kUnavailable` for a program whose only write in that group, or of a reference row, was skipped.
- **Cause:** the first write was the home, and any reference write in the text of a program locked all partitions.
- **Fix:** a program with branches gets an online home, and all partitions are locked only if a reference row was opened
  for a write.
- **Cost:** none.
- **Test:** `SkippedOperationTest.SkippedWritesDoNotNeedAnOfflineGroup` and
  `FailoverTest.ProgramWithBranchesGetsAnOnlineHome`.
