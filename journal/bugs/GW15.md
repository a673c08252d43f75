# GW15: a blind UPDATE conflicts on a unique column that it does not change

- **Found by:** the SQL tester (a model).
- **Symptom:** 40001 after another session changed another unique column of the row.
- **Cause:** the operation returned all unique columns, and the commit compared them.
- **Fix:** it returns only the columns of the keys that it assigns to.
- **Twins:** `ON CONFLICT DO UPDATE`.
- **Cost:** none.
- **Test:** `test_blind_updates_of_different_unique_keys_do_not_conflict`, which fails with 0.3.0.
