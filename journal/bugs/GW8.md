# GW8: CREATE TABLE freezes a DEFAULT or CHECK that depends on the time or the zone

- **Found by:** the SQL tester (a model).
- **Symptom:** `DEFAULT 'now'::text::timestamptz` gave each row the table's creation time.
- **Cause:** every function of literals counted as a constant.
- **Fix:** only immutable parts are evaluated. A cast of the text `'now'` is stored as the current time, and other such
  parts fail with 0A000. Definitions that are already frozen stay so.
- **Twins:** zone conversions inside other functions, and `timestamptz::text`. `ADD COLUMN` stores the value for the
  existing rows as the default, and the expression for later SQL writers in the column's annotation.
- **Cost:** definitions that the cluster cannot store are refused.
- **Test:** three tests of defaults in `tests/gateway/test_expressions.py`, which fail with 0.3.0.
- **Failed attempt:** refusing a zone-dependent default in `ADD COLUMN` broke a statement that 0.3.0 accepted.
