# PLP41: COPY with a subquery in a trigger ends the gateway

- **Found by:** the tester of SQL functions (a model).
- **Symptom:** SIGSEGV. `= ANY` in a generated column used the array of the first row for all rows (PLP42).
- **Cause:** `COPY` had its own loop, without a function runner, and passed each record as parameters, which the
  evaluator caches as constants.
- **Fix:** `COPY` runs in `PlanExecutor` with the `RowWriter` of every other write. The fields are entries of the row.
- **Cost:** none known.
- **Test:** `test_the_result_of_a_trigger_is_written`, `test_each_row_has_its_own_volatile_values`.
