# MEMB24: a node does not return while its peer's link is saturated

- **Found by:** the core tester (a model).
- **Symptom:** after one pause, it stays suspended until the load ends.
- **Cause:** suspected: a learner must acknowledge within `learner_timeout`, which the queue on the link exceeds.
- **Status:** open; no fix has been attempted.
- **Test:** `test_scripts.py` in `tests/known_issues` runs its script, which is expected to fail.
