# ENG74: a program fails because its unused home is offline

- **Found by:** the tester of the clients (a model).
- **Symptom:** 16 of 40 calls failed if the key came from a reference row, and all with a created ID if the first key was null.
- **Cause:** the library replaced an offline home only for a program with branches, and a null key had a fixed partition.
- **Fix:** it replaces the home unless a known key needs it. A program of up to 64 operations with a null key is dependent, so that
  key has no partition. A larger one stays planned, because of its limits.
- **Cost:** such a small program takes the dependent path.
- **Test:** `SkippedOperationTest.OnlyAKnownKeyNeedsItsPartition` and `FailoverTest.ReplacesAnOfflineHomeThatNoKnownKeyNeeds`.
