# API6: large rows never expire

- **Found by:** the library tester (a model).
- **Symptom:** 512 rows of 150,000 bytes in a table with three partial indexes were still there 15 s after their expiry.
- **Cause:** each deletion had 256 rows whatever their cost, exceeded the step limit, and was repeated unchanged.
- **Fix:** a batch ends at 1 MiB of rows. After one that has not committed, the next has half as many rows, and each commit adds an eighth.
- **Cost:** one lookup of an outcome for each batch.
- **Test:** `RowExpirerTest.RowsExpireAlthoughOneBatchOfThemExceedsTheStepLimit`.
