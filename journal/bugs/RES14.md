# RES14: large updates through an index take a node past its share

- **Found by:** the limits tester (a model).
- **Symptom:** the peak resident size exceeds a share of 512 MiB.
- **Cause:** suspected: a dependent write holds its data several times, and nothing enforces the reserve for that.
- **Status:** open; no fix has been attempted.
- **Test:** `test_scripts.py` in `tests/known_issues` runs its script, which is expected to fail.
