# DRV15: asyncpg cannot pass an array of integers

- **Found by:** the driver tester (a model).
- **Symptom:** 0A000 "RECURSIVE is not supported".
- **Cause:** asyncpg reads array types from `pg_type`.
- **Fix:** the gateway recognizes that query and answers it for its array types.
- **Twins:** all array types share the answer.
- **Cost:** none.
- **Test:** `test_asyncpg_passes_arrays`, which fails with 0.3.0.
