# RES2: concurrent index builds grow a node to twelve times its memory limit

- **Found by:** the limits tester (a model).
- **Symptom:** 32 builds on rows of 250 KB took a node with a limit of 64 MiB to 844 MiB.
- **Cause:** each schema change built one more row of every unfinished index without a check, a build step had 64 rows
  of any size, and a dropped index stopped counting before it was freed.
- **Fix:** a schema change builds nothing of an unfinished index, a step ends after 256 KiB or 16,384 evaluation steps,
  and dropped entries count until they are freed.
- **Cost:** after a drop, memory returns as the entries are freed, at about 160,000 a second for each worker.
- **Test:** `IndexGrowthTest.BuildGrowsOnlyInSmallStepsAndCountsUntilItIsFreed`.
