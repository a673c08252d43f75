# CHK26: one call makes a large write take a request for each row

- **Found by:** the tester of the fixes (a model).
- **Symptom:** an `UPDATE` of 200,000 rows with one call took 24 s instead of 1.5 s.
- **Cause:** the fix of PLP8 flushed after every row.
- **Fix:** the rows are flushed before a volatile call of the statement, which is outside any handler of that
  function.
- **Cost:** none.
- **Test:** `chk26_one_call_makes_large_update_take_a_request_per_row.py` passed. It compares times, so it is not in
  the suite.
