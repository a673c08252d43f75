# PLP21: LIMIT does not stop a subquery

- **Found by:** the tester of SQL functions (a model).
- **Symptom:** `SELECT charge(1) UNION ALL SELECT charge(2) LIMIT 1` charged both.
- **Cause:** subqueries and `WITH` queries were materialized.
- **Fix:** a subquery with an effect passes each row on at once, and ends when its reader is complete. So does a
  `WITH` query that is the only source of the next query. Any other `WITH` query, and a subquery that is joined to
  later tables, is still computed as a whole.
- **Cost:** none for queries without effects.
- **Test:** `test_calls_match_postgres[limited]`.
