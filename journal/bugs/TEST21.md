# TEST21: a scenario requires the loss of commits

- **Found by:** the reviewer of the tests (a model).
- **Symptom:** it failed if a recovery lost nothing.
- **Fix:** it keeps only the upper bound. The scenario of a log overflow stays: its replica has missed more than the stated size
  of the witness log, so no process has the records that it lacks, and a promotion would lose commits.
- **Test:** `OfflineScenarioTest.LossOfAllReplicasAtOnceDiscardsAtMost300Milliseconds`.
