# HIST10: writes are acknowledged after a whole group has stopped

- **Found by:** the history tester (a model).
- **Symptom:** other groups acknowledge writes for 115 to 144 ms, and the recovery discards them.
- **Cause:** a healthy group has no witness, so its loss needs a cluster recovery.
- **Status:** open; no fix has been attempted. It needs permanent witnesses.
- **Design, not built:**
  1. `WitnessPlanner::plan_witnesses` keeps witnesses for a whole group, as it does for an excluded disk (MEMB23). They must be nodes of
     another group: the arbitrator as a witness changes the quorum rule, and ends provisional views.
  2. While all replicas are live, a witness drops the records up to `ReplicaProgress::common_durable_lsn`, writes no file, and
     reports everything as synced, so that no checkpoint waits.
  3. A group that stops is then sealed like a last replica. The group for which it witnesses needs a third group, so with two
     groups `OfflinePlanner::start_seal` must hand that role to the arbitrator.
  4. `is_group_complete`, `Witness::is_needed`, drains and the tests' health checks take witnesses for a sign of a fault, and must stop that.
- **Expected cost:** each primary sends its log three times instead of once, and loses the relay of votes through its only backup. The pause of
  one node stalls two groups.
- **Test:** `test_scripts.py` in `tests/known_issues` runs its script, which is expected to fail.
