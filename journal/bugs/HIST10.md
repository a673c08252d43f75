# HIST10: writes are acknowledged after a whole group has stopped

- **Found by:** the history tester (a model).
- **Symptom:** other groups acknowledge writes for 115 to 144 ms, and the recovery discards them.
- **Cause:** a healthy group has no witness, so its loss needs a cluster recovery.
- **Status:** open; no fix has been attempted. It needs permanent witnesses.
- **Test:** `test_scripts.py` in `tests/known_issues` runs its script, which is expected to fail.
