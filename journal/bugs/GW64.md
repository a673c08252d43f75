# GW64: `ON CONFLICT DO NOTHING` fails with 23505 while a unique index is built

- **Found by:** the tester of clients and connectors (a model).
- **Symptom:** about half of such inserts failed.
- **Cause:** the cluster enforces an unfinished key, but the gateway looked for conflicts only in ready ones.
- **Fix:** without a conflict target, it also looks up the entries that an unfinished key has so far, under a reserved suffix of its name.
- **Cost:** one more lookup for each row. As with `CREATE INDEX CONCURRENTLY` in PostgreSQL, a key whose build later fails can have
  skipped a row.
- **Test:** `test_statements_with_an_unfinished_unique_key`.
