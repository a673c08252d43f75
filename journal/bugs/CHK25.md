# CHK25: an outer condition skips calls beside a window function

- **Found by:** the tester of the fixes (a model).
- **Symptom:** 3 of 6 accounts were charged.
- **Cause:** conditions entered a subquery with a window function.
- **Fix:** they no longer do.
- **Cost:** none.
- **Test:** `test_calls_match_postgres[joined]`.
