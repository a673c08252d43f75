# OPS15: `TRUNCATE` empties a table that is being restored

- **Found by:** the tester of the operator's tools (a model).
- **Symptom:** the restore succeeded with 0 of 100 rows.
- **Cause:** only index builds checked `restore_id`.
- **Fix:** the catalog refuses every new change of such a table but a drop. The restore compares the table IDs before it
  opens the tables.
- **Twins:** a drop after the comparison of the rows.
- **Cost:** two catalog requests.
- **Test:** `test_interrupted_restore_keeps_its_tables_closed_and_resumes` and
  `test_restore_fails_if_a_table_is_dropped_after_its_comparison`. Both fail with 0.3.0.
