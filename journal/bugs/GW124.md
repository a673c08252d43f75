# GW124: the `write` role can end the lease of a staged table

- **Found by:** the tester of the SQL fixes (a model).
- **Symptom:** such a user repeatedly imported a row with `period_count` 0 into `$staging_lease`. A gateway dropped an admin's staged table,
  whose transaction failed with 40001. The real table kept its row.
- **Cause:** roles apply to all tables alike, including the hidden ones.
- **Fix:** a node refuses a program that writes `$staging_lease` unless its user has the role `gateway`. SQL cannot name that table.
- **Twins:** `$import_log` stays writable, because the role `write` may import.
- **Cost:** one search of the encoding when a worker first sees a program.
- **Test:** `test_write_role_cannot_change_a_lease` in `tests/gateway/test_staged_tables.py`, which fails without the fix.
