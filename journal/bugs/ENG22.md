# ENG22: a `schema_version` mismatch aborts an ID that another client has created

- **Found by:** the tester of the clients (a model).
- **Symptom:** the second execution failed with `kAborted`.
- **Cause:** such an ID may have been sent, so the client resolved it by an outcome request, which aborts it.
- **Fix:** the client sends the request with the outdated version. The home repeats the outcome if there is one, and
  otherwise refuses the version without using the ID.
- **Cost:** none.
- **Test:** `OperationsTest.SchemaMismatchLeavesTheIdOfAnotherClientUnused`.
