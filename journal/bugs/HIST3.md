# HIST3: `schema_version` accepts another schema after a cluster recovery

- **Found by:** the history tester (a model).
- **Symptom:** a write with the version of a lost change committed.
- **Cause:** the next change repeated that version.
- **Fix:** schema versions never repeat; see HIST1, also for the cost and the tests.
