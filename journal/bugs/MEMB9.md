# MEMB9: the advised declaration cannot work after a cluster recovery

- **Found by:** the membership tester (a model).
- **Symptom:** the command failed after 20 s, and `status` repeated the advice.
- **Cause:** the recovery accepted no epoch below the last restart epoch.
- **Fix:** it falls back to an earlier generation, and marks all later epochs as lost.
- **Cost:** none.
- **Test:** `DeclarationTest.RecoveryFallsBackToAnEarlierGeneration`.
- **Limit:** without a quorum the disks are unknown, so `status` still advises the command if the groups have no epoch in
  common. It then fails, and loses nothing.
- **Check:** the test fails with the fix disabled.
