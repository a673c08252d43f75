# OPS79: `declare-stopped` succeeds, and the cluster still waits for the node

- **Found by:** the fixer of the operator's commands (a model), with the script of MEMB9. It passes on 8b086cf.
- **Symptom:** node 1 of two was suspended, and the other processes restarted. After the advised command, `status` advised it again.
- **Cause:** a view excluded the node before the recovery. The command took that for its effect, and ended its declaration.
- **Fix:** the command also waits for a quorum or a new generation, and keeps declaring a node that the view no longer lists.
- **Cost:** a declaration that changes the view but cannot end the wait fails after `command_timeout`, with the reason.
- **Test:** `test_declaration_lasts_until_the_recovery_that_needs_it`. It fails with only the first half of the fix.
