# OPS160: a periodic TRUNCATE makes every backup fail

- **Found by:** the tester of the tools (a model).
- **Symptom:** while a table of one row was reloaded every 2 s, a backup of 4 s restarted four times and failed. `DROP TABLE` had the same effect.
- **Cause:** a truncation or drop frees the table's rows, although an open scan has not read them.
- **First attempt:** the scan read the table's remaining pages before the change. The worker did that at once, so it was limited to 4 MiB for each partition.
- **Fix:** the scan keeps the dropped rows themselves. A truncation must free their memory for new rows, so they do not count as used,
  and the scan fails only when they and all other rows no longer fit in `memory_limit_bytes`.
- **Cost:** none without an open scan.
- **Tests:** `test_truncation_of_a_large_table_does_not_restart_a_backup` and `RowStoreTest.ScanKeepsTheRowsOfADroppedTableUntilItEnds`.
