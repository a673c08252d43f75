# SCL1: a long backup never ends while hosts pause briefly

- **Found by:** the tester of scale (a model), after a run on 24 machines.
- **Symptom:** with a pause of 300 ms every 5 s, a backup started again four times and exited with 1. An export to a pipe failed at the first pause.
- **Cause:** a scan existed only on the primary that had opened it, and ended with that role.
- **Fix:** every replica keeps the snapshot, and any of them can read the next page. [Replicated scans](../replicated_scans.md) has the options and the cost.
- **Twins:** an archive's backup, `export`, `bench verify`, index builds and SQL queries of whole tables use the same scans.
- **Remaining:** a replica that restarts or takes a copy does not get the scan back. If all replicas of a partition do so during one backup, it starts again.
- **Tests:** `ScanScenarioTest`, `ResumableScanTest`, `RowStoreTest.ReplicasWithDifferentHashOrdersContinueEachOthersScan` and
  `test_backup_is_one_snapshot_through_suspensions_and_a_crash`.
