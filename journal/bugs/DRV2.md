# DRV2: pgx caches a stale description

- **Found by:** the driver tester (a model).
- **Symptom:** after `ADD COLUMN` or a replaced table, pgx failed until it reconnected.
- **Cause:** Describe answered from the thread's cached schema.
- **Fix:** Describe confirms the statement first, as in GW2.
- **Twins:** the description of a portal that no Execute follows.
- **Cost:** one round trip for each described statement.
- **Test:** the two `test_description_*` tests of `tests/gateway/test_schema_changes.py`, which fail with 0.3.0.
