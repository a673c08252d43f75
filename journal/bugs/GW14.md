# GW14: a one-request write by a unique key ignores FOR UPDATE

- **Found by:** the SQL tester (a model).
- **Symptom:** the write did not wait, and the lock's owner got 40001.
- **Cause:** the program recorded only primary keys.
- **Fix:** it also records unique keys that consist of parameters.
- **Twins:** `UPDATE ... FROM`, which reads its row by the unique key and writes it by the primary key.
- **Cost:** one lock for each such write.
- **Test:** `test_one_request_write_by_a_unique_key_waits_for_its_lock`, which fails with 0.3.0.
