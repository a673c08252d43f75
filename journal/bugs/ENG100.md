# ENG100: a duplicate is reported for an upsert that did not assign the key

- **Found by:** the differential test of programs, with the seed 88200.
- **Symptom:** `get_failed_operation` named a later upsert, which had changed only another column of an existing row.
- **Cause:** every upsert counted as the last assignment of its row's unique keys. The model had the same rule, so the two differed only
  after buffered writes.
- **Fix:** only a write that inserts the row or assigns a unique column counts, in the engine and in the model.
- **Remaining:** a row records one operation for all of its unique keys. So a later assignment of another unique key of that row
  is still the one reported. The transaction fails in either case.
- **Cost:** none.
- **Test:** `UniqueKeyTest.DuplicateIsNotReportedForAnUpsertThatKeepsTheKey`.
