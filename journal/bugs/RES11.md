# RES11: repeated `ALTER TABLE` takes a node past its share

- **Found by:** the limits tester (a model).
- **Symptom:** 250 added columns took 664 MiB without a row.
- **Cause:** each cached program kept the catalog for which it was last compiled.
- **Fix:** the first compilation for a new catalog frees those of all others.
- **Twin:** the client's program cache kept old catalogs too, and now frees them in the poll that installs a new one.
  Test: `test_gateway_frees_catalogs_of_earlier_schema_versions`.
- **Cost:** one pass over a worker's programs for each schema change.
- **Test:** `ProgramRegistryTest.FreesTheSchemasOfEarlierVersions`.
