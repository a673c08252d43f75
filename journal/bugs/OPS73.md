# OPS73: `cluster stop` succeeds while a node behind a rejecting firewall runs

- **Found by:** the tester of the fixes (a model).
- **Symptom:** the command exits with 0, and the node keeps running.
- **Cause:** read: a refused connection counts as a stopped process, even if it never answered.
- **Fix:** a refusal counts only for a process that has answered the command, has left the cluster, or belongs to this host.
- **Twins:** a repeated stop that no process answers named the durable epoch 0.0. It now names none.
- **Cost:** with a stopped node on another host, the command stops the others cleanly and exits with 1, unless it has
  `--force`. No client can tell that node from one behind a firewall.
- **Test:** `test_stop_names_a_node_behind_a_firewall`. It fails without the fix.
