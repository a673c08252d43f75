# OPS48: concurrent `tessdb credentials` commands mix two authorities

- **Found by:** the tester of the fixes to the operator's tools (a model).
- **Symptom:** `ca.key`, `ca.crt` and the host certificate did not match.
- **Cause:** nothing ordered the commands.
- **Fix:** the command locks the credentials directory.
- **Cost:** none.
- **Test:** `test_concurrent_commands_create_one_authority`. It fails with 0.3.0.
