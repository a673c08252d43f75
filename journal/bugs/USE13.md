# USE13: a large COPY fails if a default uses a named sequence

- **Found by:** the tester of applications (a model).
- **Symptom:** 260 MB into an empty table failed with 54000.
- **Cause:** only a plan with one table was staged, and a sequence counted as a table.
- **Fix:** a transaction with staged tables may use sequences and definitions. Calls of functions stay refused.
- **Cost:** none.
- **Test:** `test_staged_copy_takes_defaults_from_a_named_sequence`, `use13_copy_limit_with_sequence_default.py`.
