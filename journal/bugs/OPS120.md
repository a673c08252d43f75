# OPS120, OPS121: the lease table is restored, and counts towards the table limit

- **Found by:** the tester of the fixes (a model). The fix of GW18 caused both.
- **Symptom:** after a staged `TRUNCATE`, a backup by the tool of 0.3.0 failed to restore with `already_exists` (OPS120), and
  only 1,023 tables could exist (OPS121).
- **Cause:** the restore and the catalog exempted only `$import_log`.
- **Fix:** they share one list of hidden tables with the client.
- **Cost:** none.
- **Test:** `test_restore_omits_the_lease_table_of_a_backup_by_release_0_3_0`, which fails without the fix.
  `CatalogTest.ImportLogDoesNotCountTowardsTheTableLimit` has a check for OPS121, which was not run without it.
