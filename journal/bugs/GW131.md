# GW131: the build of a unique key reports the duplicate of another one

- **Found by:** the tester of clients and connectors (a model).
- **Symptom:** of two concurrent `CREATE UNIQUE INDEX` on one table, the one without duplicates failed with 23505.
- **Cause:** the backfill wrote the entries of every unfinished key.
- **Fix:** it names its key by ID (`kBackfillOneKey`). Clients of earlier releases name none, and behave as before.
- **Twin:** an unfinished key with duplicates that a crashed client had left failed every later build.
- **Cost:** none.
- **Test:** `test_unique_key_is_built_beside_an_unfinished_one_with_duplicates`, which fails without the fix.
