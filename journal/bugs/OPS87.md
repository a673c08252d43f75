# OPS87: an import with generated keys fails at the table limit

- **Found by:** the tester of the operator's tools (a model), in one run.
- **Symptom:** with 1,024 tables, the import failed. It works in 0.3.0.
- **Cause:** the unlisted table `$import_log` counted towards the limit.
- **Fix:** it does not count.
- **Twins:** after such an import, only 1,023 other tables could exist.
- **Cost:** none.
- **Test:** `CatalogTest.ImportLogDoesNotCountTowardsTheTableLimit`. It fails without the fix.
