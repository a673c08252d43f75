# MEMB4: a rolling restart destroys the witness log

- **Found by:** the membership tester (a model).
- **Symptom:** after both witnesses had restarted in turn, the absent replica could not take over.
- **Cause:** witness files were indexed only in memory, and a restart removed them. A drained data node also exited before the
  new witnesses had copied its log.
- **Fix:** each piece has a header and is synced, a clean exit writes the rest, and a start reads the headers. A process keeps
  its files until the group is whole. Replicas and new witnesses ask all processes for records that the listed witnesses lack.
  The primary keeps what a witness has not synced. A drain also waits until no group lists the process as a log holder; at the
  timeout `drain` fails and the node stays, and SIGTERM exits and logs the groups.
- **Twins:** a power loss of each witness in turn, and `cluster stop` (both tested); MEMB21 and MEMB41. The arbitrator's drain
  ended its wait silently, and now uses the same code.
- **Cost:** a witness syncs each file at most 50 ms after a write. A clean exit may take `disk_timeout` longer. A restarted
  witness keeps its disk space until the replica returns. New file format. Draining a witness takes as long as the backfill, up
  to `command_timeout`.
- **Test:** `WitnessLogScenarioTest.LogSurvivesARollingRestartThatDoesNotWaitForTheBackfill` and
  `LogSurvivesAPowerLossOfEachWitnessDuringTheBackfill`; `RestartTest.DrainedWitnessStaysUntilItsLogIsCopied`.
- **Failed attempt:** a sync after each batch of writes delayed the reads of promotions, and failed 2 of 1,000 seeds.
- **Check:** the tests fail without the fixes.
