# MEMB177: after a restart during a declaration, the cluster waits for the declared arbitrator (open)

- **Found by:** the tester of the fix of MEMB170 (a model). The bug is older than that fix.
- **Symptom:** in 2 of 4 runs, the view stayed `[sealing 2 w4 | 4 w0]`, and the command that `status` printed failed. Starting an arbitrator ended the wait.
- **Cause (inferred):** the last candidate of `WitnessPlanner::list_candidates` is the arbitrator, even if it is declared stopped.
- **Status:** no fix has been attempted.
- **Test:** `test_node_restarts_during_a_declaration`, expected to fail.
