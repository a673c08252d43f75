# ENG14: `expect_version` of an unchanged reference row fails

- **Found by:** the engine tester (a model).
- **Symptom:** `kConflict` in 22 or 23 of 24 partitions.
- **Cause:** each copy had its own version.
- **Fix:** see ENG1, also for the cost and the test.
