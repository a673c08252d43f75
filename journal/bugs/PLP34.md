# PLP34: a lateral function runs before the filter of a join

- **Found by:** the tester of SQL functions (a model).
- **Symptom:** 20 accounts were charged for 2 result rows.
- **Cause:** a call ranked above every table.
- **Fix:** a volatile lateral call follows all tables, except one whose key it computes. A condition with an effect
  follows the other conditions.
- **Cost:** none known.
- **Test:** `test_calls_match_postgres[limited]`.
