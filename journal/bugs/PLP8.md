# PLP8: a function misses the earlier rows of its statement

- **Found by:** the tester of SQL functions (a model).
- **Symptom:** line numbers were 1, 1, 1 for an `INSERT` of three rows.
- **Cause:** all rows were computed before the first write.
- **Fix:** `analyze_effects` follows the names in the volatile functions of a write. If they can reach its table, or
  if the order of calls between its source, its triggers and `RETURNING` matters, each row is written before the next
  is computed. A step does not count the steps of its own writer as a repeated access.
- **Also considered:** flushing when a nested statement touches the table. Inside a block with a handler, that would
  let the handler catch the errors of the outer rows and undo them.
- **Cost:** such a write takes a request for each row, and is not compiled for several rows. Its subqueries get the
  documented 0A000 if they depend on a row that it has written.
- **Test:** `test_calls_match_postgres[earlier_rows]`, `test_random_writes_run_the_triggers_of_postgres`.
