# GW19: a build succeeds if another index has taken its name

- **Found by:** the SQL tester (a model).
- **Symptom:** `CREATE UNIQUE INDEX` succeeded, and only a plain index existed.
- **Cause:** `FinishIndex` accepts any ready index of that name.
- **Fix:** the builder fetches the catalog afterwards, and reports `kNotFound` unless its own definition is ready. The
  log format is unchanged, so older clients keep the bug.
- **Twins:** `create_index` shares the code.
- **Cost:** one catalog fetch for each build.
- **Test:** `IndexBuilderTest.BuildFailsIfAReadyIndexHasTakenItsName`, which fails with the previous builder.
