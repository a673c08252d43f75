# CHG11: an ID that commits on its second execution loses its results at once

- **Found by:** the charging tester (a model).
- **Symptom:** `get_outcome` returned `committed` without results.
- **Cause:** the first call had already acknowledged the ID.
- **Fix:** a later call marks its write, and the home keeps that reply for `result_retention` regardless of
  acknowledgements.
- **Twins:** a copy or checkpoint of the partition dropped the mark, and now stores it. Earlier libraries send no mark, but
  acknowledge nothing in a later call, so the home marks each of their writes that acknowledges nothing. That includes their
  first writes, so it is limited to replies of 4 KiB. Tests: `OutcomeTableTest.CopyKeepsAMarkedReplyAfterAnAcknowledgement`
  and `OutcomeRetentionTest.SecondCallOfAnEarlierLibraryKeepsItsResults`.
- **Cost:** one comparison for each write.
- **Test:** `OperationsTest.IdThatCommitsInItsSecondCallKeepsItsResults`.
