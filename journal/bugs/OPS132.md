# OPS132: `status` waits for "a second data node" while one runs

- **Found by:** the tester of the operator's tools (a model).
- **Symptom:** the arbitrator was down, one node was live, and the returned node of an offline group did not end the wait.
- **Cause:** a return needs a commit in a serving group. The only one waited for its witness, the arbitrator, so only
  one of its own nodes could help. The text did not say so.
- **Fix:** it names that group. The wait protects P1 and remains.
- **Cost:** none.
- **Test:** `test_status_names_the_group_whose_node_replaces_the_arbitrator`.
