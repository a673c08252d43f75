# EXT8: a password change replaces a linked password file

- **Found by:** the tester of the platform interfaces (a model).
- **Symptom:** the link's target kept the old password.
- **Cause:** the new file was renamed over the link.
- **Fix:** `replace_file` resolves links first.
- **Twins:** a linked `cluster.toml`.
- **Cost:** none.
- **Test:** `test_password_change_follows_a_linked_password_file`. It fails with 0.3.0.
