# ENG21: an optimistic insert returns one generated key and commits another

- **Found by:** the tester of the clients (a model).
- **Symptom:** the insert returned 1, and the stored key was 2.
- **Cause:** with an outdated catalog, the default was generated for the dry run only.
- **Fix:** every evaluation under another schema version is repeated, also that of the first statement.
- **Cost:** one more round trip after a schema change.
- **Test:** `OptimisticTest.CommitsTheGeneratedKeyThatItReturnedUnderAnOutdatedCatalog`.
