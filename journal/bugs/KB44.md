# KB44: `cluster finalize` ended the protection by a standby of the previous release (fixed)

- **Found by:** the author of the standby (a model), as a limit.
- **Symptom:** the finalization succeeded, the log reader refused the standby, and no later commit became protected.
- **Cause:** the command asked only the primary's processes for their versions.
- **Fix:** each process of the standby reports its highest version, and the supervisors pass the lowest one on in their pings. Release 0.5.0 sends neither field, and so counts as version 5.
  The command is refused while that version is too low, or the standby is silent.
- **Limit:** a standby that is rolled back afterwards still stops following. `test_standby_that_is_rolled_back_after_the_finalization_stops_following` checks that, the refused switchover and the promotion.
- **Cost:** a primary whose standby is down needs `standby drop` before it can finalize.
- **Tests:** the script of KB44, and `test_finalization_is_refused_while_the_standby_has_the_previous_version`, which replaces a test that required the old behavior.
