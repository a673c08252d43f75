# ENG100: a duplicate is reported for an upsert that did not assign the key

- **Found by:** the differential test of programs, with the seed 88200.
- **Symptom:** `get_failed_operation` named a later upsert, which had changed only another column of an existing row.
- **Cause:** every upsert counted as the last assignment of its row's unique keys. The model had the same rule, so the two differed only
  after buffered writes.
- **Fix:** only a write that inserts the row or assigns a unique column counts, in the engine and in the model.
- **Twin:** a row recorded one operation for all of its unique keys, so a later assignment of another key of that row was reported.
  The overlay now lists the repeated assignments of unique columns, and the model has an operation for each key.
- **Second twin:** with the unique columns after 70 others, a tester (a model) saw the wrong operation for 545 of 1,999 duplicates, because
  all late columns share one bit of a column mask. The engine now [compares the values](../interactive_transactions.md#duplicates) instead.
- **Tests:** `DuplicateTest`, which fails with 0.4.0, `UniqueKeyTest.DuplicateIsNotReportedForAnUpsertThatKeepsTheKey` and
  `DuplicateIsNotReportedForAnAssignmentOfAnotherKey`.
