# OPS18: `cluster stop` during a shrink waits for a node that has exited

- **Found by:** the tester of the operator's tools (a model).
- **Symptom:** the command reported a retired node as running until its timeout.
- **Cause:** the client forgot the node's address, and the only receiver of the command could retire before its reply.
- **Fix:** retired nodes can still be asked, and the command goes to all live nodes.
- **Cost:** none.
- **Test:** `tests/integration/test_destructive_commands.py`, `test_stop_during_a_shrink_succeeds`. It fails with 0.3.0.
