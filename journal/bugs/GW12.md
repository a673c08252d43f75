# GW12: an interrupted build of an unnamed key is not resumed

- **Found by:** the SQL tester (a model).
- **Symptom:** the repeated statement built a second key, and the first stayed unfinished.
- **Cause:** the generated name skipped that of the unfinished key.
- **Fix:** an unfinished index with the same definition does not take its name.
- **Twins:** unnamed `CREATE [UNIQUE] INDEX`.
- **Cost:** none.
- **Test:** `SchemaStatementsTest.UnnamedKeyResumesOnlyAnUnfinishedBuild`, which fails without the fix.
