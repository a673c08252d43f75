# TEST21: a scenario requires the loss of commits

- **Found by:** the reviewer of the tests (a model).
- **Symptom:** it failed if a recovery lost nothing.
- **Fix:** it keeps only the upper bound. The scenario of a log overflow stays, because such a replica counts as lost.
- **Test:** `OfflineScenarioTest.LossOfAllReplicasAtOnceDiscardsAtMost300Milliseconds`.
