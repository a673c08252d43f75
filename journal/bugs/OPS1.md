# OPS1: `cluster stop` discards the arbitrator's log without `--force`

- **Found by:** the tester of the operator's tools (a model).
- **Symptom:** with no live data node, the command stopped the arbitrator and succeeded; about 100 commits were lost.
- **Cause:** it refused only if a data node answered as live or suspended.
- **Fix:** without `--force`, no process with a view is stopped before a data node has confirmed the clean stop.
- **Twins:** a cluster that crashed during the stop also counted as stopped. The command now remembers every process that
  has answered.
- **Cost:** a cluster that is still recovering needs `--force`.
- **Test:** `tests/integration/test_destructive_commands.py`, `test_stop_keeps_the_arbitrator_if_no_data_node_confirms_it`.
  It fails with 0.3.0.
