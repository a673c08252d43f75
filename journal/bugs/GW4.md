# GW4: CREATE UNIQUE INDEX IF NOT EXISTS succeeds after a shared build has failed

- **Found by:** the SQL tester (a model).
- **Symptom:** one of two concurrent statements reported success, and no index existed.
- **Cause:** both `IF EXISTS` and `IF NOT EXISTS` ignored all four existence errors.
- **Fix:** `is_change_redundant` accepts only the error about the named object, and for an index only if it is ready. If
  another session drops the unfinished index, the statement starts again, and so reports the duplicate itself.
- **Twins:** a concurrently dropped table, and duplicate constraint names in `CREATE TABLE IF NOT EXISTS`.
- **Cost:** one more catalog fetch for a skipped statement.
- **Test:** `test_both_sessions_of_a_shared_build_report_its_duplicate` and
  `test_if_not_exists_does_not_hide_a_duplicate_constraint_name`, which fail with 0.3.0.
