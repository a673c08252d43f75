# ENG3: `row_version()` in a prefix operation is the version of the prefix

- **Found by:** the engine tester (a model).
- **Symptom:** an erase with a condition on the version removed 5 rows instead of 1.
- **Cause:** the version was set once, when the prefix was opened.
- **Fix:** it is set for each row. A row that the program has inserted has the version of its absence.
  `returning_version` and `expect_version` keep that of the prefix.
- **Twins:** scans already set it for each row, and ranges refuse it.
- **Cost:** none.
- **Test:** `ExecutorTest.EachRowOfAPrefixHasItsOwnVersion`.
