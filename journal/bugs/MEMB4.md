# MEMB4: a rolling restart destroys the witness log of an absent replica

- **Found by:** the membership tester (a model).
- **Symptom:** after both witnesses of a group were restarted in turn, its absent replica could not take over.
- **Cause:** a drained data node exited as soon as it was suspended, before the new witnesses had copied its log.
- **Fix:** a drain waits until no group lists the process as a log holder. At the timeout `drain` fails and the node stays;
  SIGTERM exits and logs the groups.
- **Twins:** the arbitrator's wait ended silently; it now uses the same code.
- **Cost:** draining a witness takes as long as the backfill, up to `command_timeout`.
- **Test:** `RestartTest.DrainedWitnessStaysUntilItsLogIsCopied`.
- **Check:** the test fails with the fix disabled.
