# MEMB182: after a rack failure, the processes that chose a view are no quorum of it (partly fixed)

- **Found by:** the core tester (a model).
- **Symptom:** with three groups, nodes 3 and 5 were down, and then the rack of nodes 2, 4 and 6 died. Group 0 did not serve. If node 3 had been drained, nothing served even after nodes 3 and 5 had returned.
- **Cause:** the suspension of node 2 makes the arbitrator a witness. A quorum then needs a voter of half of the groups, so node 1 and the arbitrator could choose no further view.
- **Fix:** the planner proposes no view that makes the arbitrator a witness unless the processes that answer are a quorum of it. The returning nodes are then promoted by one view that has a quorum.
- **Remainder:** group 0 does not serve meanwhile. It commits only with the arbitrator as its witness, and the other groups are sealed only by its commits, so a view with that witness and three unsealed groups must come first.
  In it, the voters of groups 1 and 2 are a quorum that must intersect every other one. A fix needs another quorum rule, which was not built.
- **Cost:** none.
- **Tests:** `test_returning_nodes_replace_a_rack_that_failed_without_them`, which fails without the fix. `test_group_with_a_running_node_keeps_serving` is expected to fail.
