# MEMB23: a node whose disk was excluded cannot take over after a restart

- **Found by:** the core tester (a model).
- **Symptom:** after a stall of 3 s and a crash, its disk ended before the witness log.
- **Cause:** `common_durable_lsn_` advanced although durable epochs no longer waited for that disk.
- **Fix:** it advances only for epochs that the disks of all replicas counted for, and live replicas keep the log from there.
- **Twins:** MEMB25. A node whose disk lags by more than `catch_up_log_bytes` on a worker, and that then loses its memory,
  counts as lost.
- **Cost:** up to `catch_up_log_bytes` of memory on each worker while a disk is excluded.
- **Test:** `WitnessLogScenarioTest.BackfillExtendsTheExcludedDiskOfACrashedNode`.
