# MEMB74: a view drops the log of a restarted arbitrator that is still reading it

- **Found by:** the core tester (a model).
- **Symptom:** after a clean restart of the arbitrator and a crash of a last replica, 11 of 16 trials lost acknowledged commits.
- **Cause:** any view removed the earlier process from the witness sets as soon as its successor answered, before that had read
  its files. The empty set could not prove the end of the log.
- **Fix:** only the view that admits the successor, or a declaration, removes the arbitrator from a set.
- **Twins:** a successor that had answered once and then fell silent counted as having no log, which permitted a recovery.
- **Cost:** none.
- **Test:** `RackScenarioTest.ViewKeepsTheLogThatARestartedArbitratorIsReading` failed before the fix.
