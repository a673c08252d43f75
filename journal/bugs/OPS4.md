# OPS4: a declaration takes effect after Ctrl-C

- **Found by:** the tester of the operator's tools (a model).
- **Symptom:** the cluster recovered an old epoch seconds after the command was interrupted.
- **Cause:** operations ran until `command_timeout`, and each had to remove its own intent.
- **Fix:** a closed connection ends the client's commands, and the request carries its timeout. The controller clears the
  intent before each round of polls, so only running commands have one.
- **Twins:** `drain` (OPS12), `finalize`, `reconfigure` and queued user changes. A forced drain and a begun clean stop
  continue.
- **Cost:** a broken connection fails the command.
- **Test:** `tests/integration/test_destructive_commands.py`,
  `test_declaration_loses_only_what_the_running_command_has_confirmed`. It fails with 0.3.0.
