# GW124: the `write` role can end the lease of a staged table

- **Found by:** the tester of the SQL fixes (a model).
- **Symptom:** such a user repeatedly imported a row with `period_count` 0 into `$staging_lease`. A gateway dropped an admin's staged table,
  whose transaction failed with 40001. The real table kept its row.
- **Cause:** roles apply to all tables alike, including the hidden ones.
- **Status:** open. No fix was attempted; it needs a role check for each table of a request. The role can cause the same 40001 by
  inserting into the real table, and a lease never drops an ordinary table.
- **Test:** `test_write_role_cannot_change_a_lease` in `tests/known_issues/test_gateway_faults.py`, expected to fail.
