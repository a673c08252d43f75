# RES11: repeated `ALTER TABLE` takes a node past its share

- **Found by:** the limits tester (a model).
- **Symptom:** 250 added columns took 664 MiB without a row.
- **Cause:** each cached program kept the catalog for which it was last compiled.
- **Fix:** the first compilation for a new catalog frees those of all others.
- **Remaining:** the client's program cache keeps old catalogs in the same way.
- **Cost:** one pass over a worker's programs for each schema change.
- **Test:** `ProgramRegistryTest.FreesTheSchemasOfEarlierVersions`.
