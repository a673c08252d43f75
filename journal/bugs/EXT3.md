# EXT3: `cluster resize` aborts on a mount point

- **Found by:** the tester of the platform interfaces (a model).
- **Symptom:** SIGABRT from an uncaught `filesystem_error`.
- **Cause:** `remove_all` threw for a directory that it had emptied.
- **Fix:** an emptied directory is accepted.
- **Twins:** any `system_error` of a command is now an error with exit code 1.
- **Cost:** none.
- **Test:** `test_resize_empties_a_data_directory_that_is_a_mount_point`. It fails with 0.3.0.
