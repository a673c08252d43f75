# PLP43: a random OFFSET returns no row

- **Found by:** the tester of SQL functions (a model).
- **Symptom:** 82 of 200 queries had no row.
- **Cause:** the row limit of the read evaluated the offset a second time.
- **Fix:** for a volatile `LIMIT` or `OFFSET`, the read takes its limit from the values that the pipeline has
  computed.
- **Cost:** such a query is not compiled.
- **Test:** `test_each_use_of_a_volatile_value_sees_the_same_one`.
