# MEMB1: a replica that catches up drops its state for a copy

- **Found by:** the membership tester (a model).
- **Symptom:** a pause of 6 s during a catch-up started a copy, and the death of the peer then lost most commits.
- **Cause:** the pause counted as a slow fetch. The copy cleared the memory, and the next durable epoch removed the disk image.
- **Fix:** pauses no longer count. The disk keeps the old image until the copy is complete, and the replica restores it if the
  copy loses its source. It reports `kFarBehind` meanwhile, so it keeps safe witnesses.
- **Twins:** the copy at `kBlocked`, and that of MEMB14, use the same path.
- **Cost:** the old checkpoint stays on disk during a copy. A takeover from a cancelled copy needs a restore first.
- **Test:** `WitnessLogScenarioTest.NodeThatPausesWhileItFetchesKeepsItsState` and
  `NodeThatLosesTheSourceOfItsCopyRestoresItsEarlierState`; `PartitionImagesTest.KeepsTheOldImageUntilTheCopyIsComplete`.
- **Failed attempt:** never copying while a witness can extend the log: in 3 of 1,000 seeds the node never rejoined.
