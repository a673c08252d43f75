# MEMB177: after a restart during a declaration, the cluster waits for the declared arbitrator

- **Found by:** the tester of the fix of MEMB170 (a model). The bug is older than that fix.
- **Symptom:** in 2 of 4 runs, the view stayed `[sealing 2 w4 | 4 w0]`, and the command that `status` printed failed. Starting an arbitrator ended the wait.
- **Cause:** the last candidate of `WitnessPlanner::list_candidates` was the arbitrator, even if it was declared stopped.
- **Fix:** while the arbitrator is declared or a declaration ends the generation, a group whose ack set is safe by itself takes no witness instead.
- **Twin:** the declared peer counted as a survivor, so `status` waited for it ([MEMB176](MEMB176.md)).
- **Cost:** none. The restart still needs a second declaration of the arbitrator, which `status` prints.
- **Test:** `test_node_restarts_during_a_declaration`, which fails without the fix.
