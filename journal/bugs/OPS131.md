# OPS131: the declaration that `status` prints includes the nodes of an offline group

- **Found by:** the tester of the operator's tools (a model).
- **Symptom:** an operator who ran it, and erased the declared nodes as documented, lost that group for good.
- **Cause:** the advice added every listed process that did not answer.
- **Fix:** it omits the nodes of a sealed group, unless the cluster waits for them.
- **Twins:** if a declaration names such a node, its prompt says to keep the disk.
- **Cost:** none.
- **Test:** `test_printed_command_omits_the_nodes_of_an_offline_group`.
- **Second fix:** the tester of the fix (a model) saw `status` still name them after `cluster stop`, with an absent replica and an empty peer in the only online group.
  The cluster did wait for their watermarks, but the declaration of the empty peer alone also ends that wait, with the same result. The advice now never names a sealed group's node.
- **Its twin:** a running node with an empty disk counted as a remaining replica, so the advice could name the last node that had a group's rows.
- **Tests:** `test_printed_command_omits_an_offline_group_after_a_cluster_stop` and `test_no_command_gives_up_the_last_disk_of_a_group`.
