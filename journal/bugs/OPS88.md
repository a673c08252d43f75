# OPS88: repeated changes of an index fail a backup

- **Found by:** `test_planned_changes_fail_no_backup_scan_transaction_or_schema_change`, on a busy host.
- **Symptom:** the backup restarted four times and then failed.
- **Cause:** any difference between the schemas before and after the opening of the snapshot restarted it.
- **Fix:** indexes without uniqueness are left out of that comparison, because they constrain no row.
- **Cost:** none.
- **Test:** `test_change_of_an_index_does_not_restart_a_backup`.
