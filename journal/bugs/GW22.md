# GW22: TRUNCATE of a leftover staged table empties the real table

- **Found by:** the client tester (a model).
- **Symptom:** in a transaction block, it removed the rows of `account`.
- **Cause:** staging used the real name of its argument.
- **Fix:** only `DROP TABLE` accepts the name of a staged table.
- **Twins:** a table whose name merely contains the marker no longer counts as staged.
- **Cost:** none.
- **Test:** `test_other_sessions_cannot_use_a_staged_table`, which fails with 0.3.0.
