# RES8: outcome queries for unused IDs fill the memory

- **Found by:** the limits tester (a model).
- **Symptom:** 46,000 queries took 90 MiB with a limit of 32 MiB, and writes were refused.
- **Cause:** a query stores the sequences that it skips. Only new sessions were checked, against a size that omitted the
  active ones.
- **Fix:** active sessions count with their gaps, and a query that skips 64 or more sequences is refused once outcomes
  take a quarter of the partition's share. New sessions keep their limit of one half.
- **Twin:** a write with a chosen ID stored its gap without a limit. It is now refused at one half, at the cost of one
  comparison for each write. Test: `OutcomeRetentionTest.WritesThatSkipIdsTakeAtMostHalfOfTheShare`.
- **Cost:** none.
- **Test:** `OutcomeRetentionTest.QueriesOfUnusedIdsLeaveMemoryForWrites`.
