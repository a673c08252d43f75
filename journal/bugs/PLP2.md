# PLP2: ORDER BY with LIMIT calls a function for all rows

- **Found by:** the tester of SQL functions (a model).
- **Symptom:** `SELECT charge(id) ... ORDER BY due_day LIMIT 2` charged all ten accounts.
- **Cause:** the select list was computed before the sort.
- **Fix:** as in PostgreSQL, volatile values that are no sort keys, and a set-returning function, are computed after
  the sort and `DISTINCT ON`, and stop at `LIMIT`.
- **Cost:** the sort of such a query keeps its input rows.
- **Test:** `test_calls_match_postgres[sorted]`, `test_random_queries_make_the_calls_of_postgres`.
