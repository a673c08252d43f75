# OPS150: `status` prints a declaration that no node can receive

- **Found by:** the tester of the operator's tools (a model).
- **Symptom:** in a cluster of one group, node 2 was destroyed and node 1 had an old or empty directory. `status` printed `--node 1,2`, which failed at once.
- **Cause:** the advice named every awaited voter, also the only running data node.
- **Fix:** `status` prints no command unless a running data node remains outside it. The way on is a backup.
- **Cost:** none.
- **Test:** `test_status_prints_no_command_that_names_every_running_node`, which fails without the fix.
