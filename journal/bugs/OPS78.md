# OPS78: a retirement waits for the arbitrator without saying so

- **Found by:** the fixer of the operator's commands (a model).
- **Symptom:** without the arbitrator, `cluster reconfigure` timed out with only "node 3, node 4 to retire".
- **Cause:** every voter must sync a removal, but the command named only absent data nodes.
- **Fix:** it also names an absent arbitrator while a node is leaving.
- **Cost:** none.
- **Test:** `test_retirement_names_the_arbitrator_that_it_awaits`. It fails without the fix.
