# ENG12: the predicted fetch of a skipped operation fails the transaction

- **Found by:** the engine tester (a model).
- **Symptom:** `kLimitExceeded` or `kUnavailable` from an operation that a flag in another partition skips.
- **Cause:** while rows are missing, an execution assumes that undecided branches run, and a failure of their fetch was
  final.
- **Fix:** after such a failure the attempt is repeated without predicting branches. An execution whose prediction needs
  an offline partition is repeated without it at once.
- **Twin:** a prefix or range after a condition that is not decided yet now counts as a prediction too. Test:
  `FailedConditionPrecedesTheErrorOfALaterFetch`.
- **Cost:** a branching program that really exceeds a limit runs once more.
- **Test:** `SkippedOperationTest`.
