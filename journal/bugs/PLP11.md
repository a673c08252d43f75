# PLP11: nextval is evaluated for each use

- **Found by:** the tester of SQL functions (a model).
- **Symptom:** `CASE nextval(...) % 3 WHEN ...` was null.
- **Cause:** `nextval` bypassed the cache of volatile values, whose key was the address of a node, and no subquery was
  volatile.
- **Fix:** each call has an ID that survives copies. A correlated subquery with a volatile value is volatile.
- **Cost:** none.
- **Test:** `test_each_use_of_a_volatile_value_sees_the_same_one`.
