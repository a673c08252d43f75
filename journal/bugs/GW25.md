# GW25: a durable write that finds nothing to change does not wait

- **Found by:** the client tester (a model).
- **Symptom:** a confirmed `DELETE` and `CREATE TABLE IF NOT EXISTS` were undone by a power loss.
- **Cause:** without a write there was no commit, and so no wait.
- **Fix:** with `tessdb.wait_for_durability`, such a transaction waits for the highest epoch that it has read, and fails
  with 40001 if that is lost.
- **Twins:** `IF EXISTS` and `DO NOTHING`.
- **Cost:** that wait.
- **Test:** `test_redundant_write_waits_until_what_it_has_read_is_durable`; 3 of its 4 cases fail with 0.3.0.
