# OPS77: an appended backup reports success and cannot be restored

- **Found by:** the tester of the fixes to the operator's tools (a model).
- **Symptom:** `backup F >> F` exited with 0, and left the existing backup F invalid.
- **Cause:** an inherited descriptor is written in place, whatever its file already holds.
- **Fix:** `backup` refuses a descriptor of a file that is not empty.
- **Twins:** `backup - >> F`.
- **Cost:** none.
- **Test:** `test_backup_is_not_appended_to_a_file`. It fails without the fix.
