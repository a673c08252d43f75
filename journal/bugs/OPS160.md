# OPS160: a periodic TRUNCATE makes every backup fail (partly fixed)

- **Found by:** the tester of the tools (a model).
- **Symptom:** while a table of one row was reloaded every 2 s, a backup of 4 s restarted four times and failed. `DROP TABLE` had the same effect.
- **Cause:** a truncation or drop frees the table's rows, although an open scan has not read them.
- **Fix:** before such a change in a later epoch than the scan's, the scan reads the table's remaining pages and keeps them. They count toward `scan_memory_bytes`.
- **Remaining:** the worker does that at once, so it is limited to 4 MiB for each partition and change. A larger table still restarts the backup.
  Keeping the dropped rows themselves would take them out of the memory limit, which a truncation frees at once.
- **Cost:** none without an open scan.
- **Tests:** `test_truncation_and_drop_of_small_tables_do_not_restart_a_backup`, which fails without the fix.
  `test_truncation_of_a_large_table_does_not_restart_a_backup` is expected to fail.
