# CHK21: a write with a function and a subquery of its table is refused

- **Found by:** the tester of the fixes (a model).
- **Symptom:** 0A000 for statements that 0.5.0 ran correctly.
- **Cause:** the fix of PLP8 wrote each row before the subqueries of the next one.
- **Fix:** if a subquery reads the table, the rows stay pending, and only a call that depends on one of them is
  refused.
- **Second fix:** a `STABLE` function in place of the subquery, a check of the gateway and a volatile `RETURNING` were still refused. Only
  the execution shows which order works, so a statement that fails in one is discarded and runs in the other.
- **Cost:** such a statement can run twice, and then skips values of sequences. Still refused are a statement in which both a call and a
  read depend on its rows, which 0.5.0 answered wrongly, and a sliced one whose read does: slices do not track their pending keys.
- **Tests:** `test_calls_match_postgres[joined]`, `test_write_shows_its_rows_to_volatile_calls_and_hides_them_from_reads`,
  `test_a_function_cannot_miss_rows_that_a_subquery_must_not_see`.
