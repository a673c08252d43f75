# CHG2: a failed `user add-password` sets an unknown password

- **Found by:** the tester of the charging service (a model).
- **Symptom:** the command failed without printing the password that the user then had.
- **Cause:** it printed only after a reply, and never retried.
- **Fix:** it prints the password first, which also covers Ctrl-C, and repeats the request at the next leader. If the
  outcome stays unknown, the error says so.
- **Twins:** `user add --replace` of the command's own user retries with the new password.
- **Cost:** a command that fails may have printed a password.
- **Test:** `test_password_change_survives_the_loss_of_the_leader`. It fails with 0.3.0.
