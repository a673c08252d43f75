# OPS9: `cluster stop` counts unreachable processes as stopped

- **Found by:** the tester of the operator's tools (a model).
- **Symptom:** the command succeeded while all data nodes kept committing.
- **Cause:** a connect timeout, the connection limit and a refused connection had one error code.
- **Fix:** the client keeps the kind of link failure. A process counts as stopped if its port refuses, or if it became
  unreachable after it was told to exit.
- **Twins:** the end of `drain` no longer takes the connection limit for an exit.
- **Cost:** with a host that is powered off, the command stops the cluster and then exits with 1, unless it has `--force`.
- **Test:** `tests/integration/test_destructive_commands.py`, `test_stop_does_not_count_unreachable_processes_as_stopped`.
  It fails with 0.3.0.
- **Follow-up:** OPS47.
