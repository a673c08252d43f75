# CHG11: an ID that commits on its second execution loses its results at once

- **Found by:** the charging tester (a model).
- **Symptom:** `get_outcome` returned `committed` without results.
- **Cause:** the first call had already acknowledged the ID.
- **Fix:** a later call marks its write, and the home keeps that reply for `result_retention` regardless of
  acknowledgements.
- **Remaining:** earlier libraries send no mark, and a copy of the partition drops it.
- **Cost:** one comparison for each write.
- **Test:** `OperationsTest.IdThatCommitsInItsSecondCallKeepsItsResults`.
