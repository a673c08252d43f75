# GW26: an unordered `LIMIT` conflicts with nobody after a failover

- **Found by:** the tester of clients and connectors (a model).
- **Symptom:** the commit fails with 40001.
- **Cause:** read: validation repeats the range, and each replica has its own hash order.
- **Status:** open; no fix has been attempted.
- **Test:** `test_scripts.py` in `tests/known_issues` runs its script, which is expected to fail.
