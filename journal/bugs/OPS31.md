# OPS31: nodes with high IDs saturate the control threads

- **Found by:** the tester of the operator's tools (a model).
- **Symptom:** after the nodes 9001 and 9002 were added, no partition moved, and healthy nodes were suspended.
- **Cause:** the view has an entry for every ID up to the highest, and the planners visit all nodes for each group.
- **Fix:** a reconfiguration may raise the highest node or group ID by at most 1,024. `cluster init` allows as many unused IDs.
- **Limit:** the planners are still quadratic, so a cluster that already has such IDs stays slow.
- **Cost:** none.
- **Test:** `test_node_id_far_above_the_highest_is_refused`. It fails with 0.3.0.
  `test_high_node_ids_of_a_new_cluster_are_refused` fails with 8b086cf.
