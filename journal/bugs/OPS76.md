# OPS76: `tessdb credentials` hangs in a running node's data directory

- **Found by:** the tester of the fixes to the operator's tools (a model).
- **Symptom:** the command never ended.
- **Cause:** it locked the directory, as the node does.
- **Fix:** it locks `.credentials.lock` in that directory.
- **Cost:** one empty file.
- **Test:** `test_credentials_command_ignores_the_lock_of_a_data_directory`. It fails without the fix.
