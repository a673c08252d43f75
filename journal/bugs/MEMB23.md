# MEMB23: a node whose disk was excluded cannot take over after a restart

- **Found by:** the core tester (a model).
- **Symptom:** after a stall of 3 s and a crash, its disk ended before the witness log.
- **Cause:** `common_durable_lsn_` advanced although durable epochs no longer waited for that disk.
- **Fix:** it advances only for epochs that the disks of all replicas counted for, and live replicas keep the log from there.
  Once that log exceeds `retained_log_bytes`, or a quarter of its share of `catch_up_log_bytes`, the group gets witnesses although all
  its nodes are live. They stay until every disk counts and is complete, because a disk that has skipped records counts earlier.
- **Twins:** MEMB25.
- **Cost:** a group with an excluded disk sends its log to witnesses, as if that node were absent. If that is the arbitrator, its loss stops a cluster of two nodes (MEMB120).
- **Tests:** `WitnessLogScenarioTest.BackfillExtendsTheExcludedDiskOfACrashedNode`, `WitnessesKeepTheLogOfAnExcludedDiskBeyondTheMemoryOfItsPeers`
  and `WitnessesOfAnExcludedDiskAreReleasedWhenItIsComplete`.
