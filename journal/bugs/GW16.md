# GW16: `ROLLBACK TO` fails with 54000 within the limits

- **Found by:** the SQL tester (a model).
- **Symptom:** the statement fails, and the transaction ends.
- **Cause:** each rolled-back row becomes a read of its primary key and of each unique key, and those count as operations.
- **Status:** open; no fix has been attempted.
- **Test:** `test_scripts.py` in `tests/known_issues` runs its script, which is expected to fail.
