# PLP39: a binary array loses its lower bound

- **Found by:** the tester of SQL functions (a model).
- **Symptom:** `rates[1]` was another element.
- **Cause:** the bound was discarded.
- **Fix:** arrays have no stored bound, so one other than 1 gets 0A000.
- **Cost:** none.
- **Test:** `test_array_with_another_lower_bound_is_refused`.
