# HIST9: both sides of a split between groups commit for a moment

- **Found by:** the history tester (a model).
- **Symptom:** both sides commit writes to different groups for 100 to 250 ms.
- **Cause:** a group contacts only its own ack set, so it notices a split only through missing epochs.
- **Status:** open; no fix has been attempted. Each write would have to wait for a round trip to one process that the view names.
- **Test:** `test_scripts.py` in `tests/known_issues` runs its script, which is expected to fail.
