# EXT7: `drain` waits for an unrelated process

- **Found by:** the tester of the platform interfaces (a model).
- **Symptom:** with the node in its own PID namespace, the command waited for pid 1.
- **Cause:** a loopback address counted as proof that the pid was valid.
- **Fix:** the status has the process's start time, and the command waits only for a local process with that pid and time.
- **Twins:** `cluster resize` stops a node by a forced drain instead of a signal.
- **Cost:** one field in `NodeStatus`.
- **Test:** `tests/integration/test_destructive_commands.py`, `test_drain_ignores_the_pid_of_another_namespace`. It fails
  with 0.3.0.
