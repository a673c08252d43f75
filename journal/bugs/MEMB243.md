# MEMB243: a busy witness never finished reading its files (fixed)

- **Found by:** `tessdb_sim --seed 4100021489 --restore-loss`.
- **Symptom:** two nodes were still joining 30 s after their start. They took no copy, because their witnesses said that they might have the missing records.
- **Cause:** after each round of syncs, the witness store either removed unused files or read one file of an earlier process. With small files and a steady load, every round left one to remove.
- **Fix:** it does both. One file for each round remains the limit, because the durable epoch waits for those rounds.
- **Failed attempt:** a scenario with a whole cluster and a slow disk only delayed the read by a tenth. The test drives the store directly.
- **Test:** `ReadsEarlierFilesWhileEveryRoundOfSyncsLeavesOneToRemove`.
