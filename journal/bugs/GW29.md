# GW29: inserts starve an `UPDATE` of a range

- **Found by:** the tester of clients and connectors (a model).
- **Symptom:** beside 60 inserts a second, it fails with 40001 after 10 s.
- **Cause:** read: the gateway reads and commits in two requests, and no attempt holds a lock or a priority.
- **Status:** open; no fix has been attempted. It needs a range write in the engine, like DRV9, DRV14 and DRV18.
- **Test:** `test_scripts.py` in `tests/known_issues` runs its script, which is expected to fail.
