# GW8: CREATE TABLE freezes a DEFAULT or CHECK that depends on the time or the zone

- **Found by:** the SQL tester (a model).
- **Symptom:** `DEFAULT 'now'::text::timestamptz` gave each row the table's creation time.
- **Cause:** every function of literals counted as a constant.
- **Fix:** only immutable parts are evaluated. A cast of the text `'now'` is stored as the current time, and other such
  parts fail with 0A000. Definitions that are already frozen stay so.
- **Twins:** zone conversions inside other functions, and `timestamptz::text`. `ADD COLUMN` refuses a default that
  depends on the zone, because a column cannot store both a value for the existing rows and an expression for later
  ones.
- **Cost:** those definitions are refused.
- **Test:** three tests of defaults in `tests/gateway/test_expressions.py`, which fail with 0.3.0.
