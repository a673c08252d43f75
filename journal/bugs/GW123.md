# GW123: a table that is staged at the memory limit has no lease

- **Found by:** the tester of the SQL fixes (a model).
- **Symptom:** it remains after its gateway crashes or stalls. `DROP TABLE` removes it.
- **Cause (read):** `acquire_lease` ignores `kOutOfMemory`, and a table without a lease counts as one of 0.3.0.
- **Status:** open; the remainder of GW18. No fix was attempted. A refusal would block a `TRUNCATE` that frees memory.
- **Test:** `test_table_staged_at_the_memory_limit_expires` in `tests/known_issues/test_gateway_faults.py`, expected to fail.
