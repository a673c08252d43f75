# USE17: a block of updates by a unique key took quadratic time

- **Found by:** the tester of applications (a model).
- **Symptom:** 1,600 updates took 21 s, and a `WITH` on two different keys failed with 0A000.
- **Cause:** an access by a unique key depended on all writes of its table.
- **Fix:** it no longer depends on the writes by other values of the same key that change no unique key.
- **Cost:** one more conflict key for each write of a table with a unique key.
- **Test:** `test_writes_by_different_unique_values_do_not_depend_on_each_other`.
