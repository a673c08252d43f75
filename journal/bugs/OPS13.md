# OPS13: commands succeed although their output was lost

- **Found by:** the tester of the operator's tools (a model).
- **Symptom:** `user export > /dev/full` exited with 0.
- **Cause:** nothing checked the last flush.
- **Fix:** every command flushes and checks standard output. A generated password is written before the change is made.
- **Cost:** none.
- **Test:** `test_commands_fail_if_their_output_is_lost`. It fails with 0.3.0.
