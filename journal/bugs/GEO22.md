# GEO22: `drain` stops the last replica of a standby's group

- **Found by:** the sites tester (a model).
- **Symptom:** with its peer's disk lost, a node of a standby is drained and replaced. A promotion then finds no disk with the protected epoch.
- **Cause:** `confirm_complete_peer` took a process without a view for one without data, and no process of a standby has a view.
- **Fix:** such a node asks its peers for their status, and exits only once one that does not drain restores the epoch that was protected at the query. Otherwise the command fails at its timeout.
- **Limit:** the node can still help to protect an epoch between that answer and its exit. The peer fetches that epoch from the primary, and the drained disk keeps it.
- **Test:** `test_drain_keeps_the_last_replica_of_a_group_of_the_standby`.
