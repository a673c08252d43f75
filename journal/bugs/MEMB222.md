# MEMB222: a delayed announcement stopped processes of a restarted cluster (fixed)

- **Found by:** `NodeThatWasCutOffDoesNotRepeatTheStop` with `TESSDB_SCENARIO_SEED` 19, 26, 29 and 30.
- **Symptom:** a node that was cut off during `cluster stop` exited after the heal, and told the arbitrator to exit, although the cluster served again. No commit was lost.
- **Cause:** the leader's host retransmitted its last announcement. A stop could be cancelled only before its last phase, and the arbitrator obeyed any node.
- **Fix:** a node cancels an obsolete stop until it exits. The arbitrator ignores a sender with an older view that its own view does not list as live.
- **Test:** `DelayedEndOfAStopEndsNoProcessOfTheRestartedCluster`.
