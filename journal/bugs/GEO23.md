# GEO23: a node of a standby cannot restart with another `worker_count`

- **Found by:** the sites tester (a model).
- **Symptom:** the node exits and names `standby create`, which fails because that node does not answer.
- **Cause:** the description fixed each node's worker count, although only a promotion needs those of other nodes.
- **Fix:** a node puts its own count into its description, and a promotion takes each count from that node's reply. The pairing stays.
- **Test:** `test_nodes_of_the_standby_restart_with_other_worker_counts`.
