# HIST21: an index build that a recovery interrupts fails as an undefined column

- **Found by:** the tester of the core (a model).
- **Symptom:** `CREATE INDEX` failed with 42703 or 42704 after a group had crashed.
- **Cause:** the recovery discarded the start of the build, and only the backfill of a unique key then started again.
- **Fix:** each step that misses its index starts the build again if the generation has changed.
- **Cost:** none.
- **Test:** `IndexBuilderTest.BuildStartsAgainIfARecoveryDiscardsItsStart`.
