# CHK21: a write with a function and a subquery of its table is refused

- **Found by:** the tester of the fixes (a model).
- **Symptom:** 0A000 for statements that 0.5.0 ran correctly.
- **Cause:** the fix of PLP8 wrote each row before the subqueries of the next one.
- **Fix:** if a subquery reads the table, the rows stay pending, and only a call that depends on one of them is
  refused.
- **Cost:** that refusal. A sliced statement, a `STABLE` function in place of the subquery, and a volatile `RETURNING`
  still write first, and get 0A000 for a read of a written row.
- **Test:** `test_calls_match_postgres[joined]`, `test_a_function_cannot_miss_rows_that_a_subquery_must_not_see`.
