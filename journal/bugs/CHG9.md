# CHG9: `drain` accepts only the nodes of its file

- **Found by:** the tester of the charging service (a model).
- **Symptom:** `drain --node 3` was refused for a live, added node.
- **Cause:** the ID was checked before any view was fetched.
- **Fix:** the status is fetched first.
- **Twins:** `declare-stopped`.
- **Cost:** none.
- **Test:** `tests/integration/test_destructive_commands.py`, `test_drain_accepts_a_node_that_its_file_omits`. It fails with
  0.3.0.
