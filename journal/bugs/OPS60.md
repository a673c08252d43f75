# OPS60: a failed first `cluster start` keeps its options

- **Found by:** the tester of the fixes (a model).
- **Symptom:** after a start has failed on a used `--base-port`, a start without that option uses the same port.
- **Cause:** eacac8e keeps the file of an interrupted first start, also if no process uses it.
- **Status:** open; no fix has been attempted. The change stays, because rewriting the topology under running processes was worse.
- **Test:** `test_scripts.py` in `tests/known_issues` runs its script, which is expected to fail.
