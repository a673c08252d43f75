# MEMB19: a seal never completes while the witnesses are being replaced

- **Found by:** the membership tester (a model).
- **Symptom:** the group stayed in `sealing`, and all writes stopped, although a former witness had the whole log.
- **Cause:** the holder asked only the current witnesses, which had no record yet.
- **Fix:** the holder collects the ends of the logs of all current and former witnesses, and chooses one by the rule of a
  promotion.
- **Cost:** none.
- **Test:** `OfflineScenarioTest.SealTakesTheLogFromAFormerWitness` failed before the fix.
