# GW5: a staged table makes CREATE UNIQUE INDEX IF NOT EXISTS do nothing

- **Found by:** the SQL tester (a model).
- **Symptom:** the statement succeeded, and duplicates were accepted.
- **Cause:** a staged table copies the index names, and lookups by index name found them.
- **Fix:** those lookups skip staged tables.
- **Twins:** `DROP INDEX` and generated names use the same lookups.
- **Cost:** none.
- **Test:** `test_staged_table_does_not_own_the_names_of_its_indexes`, which fails with 0.3.0.
