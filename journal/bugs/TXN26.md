# TXN26: a cached write used an outdated foreign key

- **Found by:** the tester of transactions (a model).
- **Symptom:** a `DELETE` cascaded under `RESTRICT`, and an `UPDATE` left an orphan after a second foreign key was added.
- **Cause:** a table counted as unchanged if the names of its referencing tables were.
- **Fix:** `SchemaCache::update_tables` compares the referencing keys.
- **Cost:** none.
- **Test:** `test_cached_write_follows_a_second_foreign_key_of_the_same_table`.
