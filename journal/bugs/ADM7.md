# ADM7: import ignores an added primary key

- **Found by:** the tester of the operator's tools (a model).
- **Symptom:** each conflict policy rejected the existing rows of a table from `pg_dump`.
- **Cause:** the hidden `$row_id` was taken for a generated key.
- **Fix:** each row is a read or an update by the unique key, and an insert if that finds nothing.
- **Cost:** such a table is loaded with dependent transactions.
- **Test:** `test_conflicts_of_an_added_primary_key`.
