# OPS12: a failed `drain` stops the node later

- **Found by:** the tester of the operator's tools (a model).
- **Symptom:** `drain --timeout 2` failed during a backup, and the node exited when the backup ended.
- **Cause:** as in OPS4.
- **Fix:** as in OPS4. The node itself ends the command at `--timeout`, so the command reports the node's decision.
- **Cost:** none.
- **Test:** `tests/integration/test_destructive_commands.py`, `test_failed_drain_is_withdrawn`. It fails with 0.3.0.
