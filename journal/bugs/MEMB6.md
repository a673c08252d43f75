# MEMB6 = HIST13: a restart of the arbitrator discards the log of the absent rack

- **Found by:** the membership tester and the history tester (models).
- **Symptom:** after a restart of the witnessing arbitrator, the death of a live node caused a recovery that lost acknowledged
  commits.
- **Cause:** a restart removed the files, and no view could admit the new process, so it got no records.
- **Fix:** the files survive (MEMB4). The new process follows the primary without being required. Once it has the primary's
  tail, or a tail that its predecessor wrote at a clean exit, it reports `restored_groups`. The view that admits it then puts it
  into its predecessor's witness sets.
- **Twins:** a second restart, and a restart of the absent rack (tested). **Still open:** if the primary is lost before a
  *crashed* arbitrator runs again, no process has the last commits, and the cluster recovers an epoch. Closing that needs a sync
  before each acknowledgement, and a way to tell those files from an old copy.
- **Cost:** the admission of a restarted arbitrator waits until it has read its piece headers. The quorum rule is unchanged, so
  the takeover needs `declare-stopped`, or the return of every process.
- **Test:** the first five tests of `ArbitratorLogScenarioTest`.
- **Failed attempt:** the first version trusted pieces that a crashed process had not synced, and a later power loss left a gap.
  A start now syncs them.
