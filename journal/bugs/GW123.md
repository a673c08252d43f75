# GW123: a table that is staged at the memory limit has no lease

- **Found by:** the tester of the SQL fixes (a model).
- **Symptom:** it remains after its gateway crashes or stalls. `DROP TABLE` removes it.
- **Cause:** `acquire_lease` ignored `kOutOfMemory`, and a table without a lease counts as one of 0.3.0.
- **Fix:** the write of a lease is exempt from the memory limit. A refusal would block a `TRUNCATE` that frees memory. Only gateways
  write leases (GW124), one for each staged table.
- **Twins:** any other failure of the first write also left a table without a lease. It now fails the statement.
- **Cost:** about 150 bytes above the limit for each staged table.
- **Test:** `test_table_staged_at_the_memory_limit_expires` in `tests/gateway/test_staged_tables.py`, which fails without the fix.
