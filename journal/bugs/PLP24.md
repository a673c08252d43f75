# PLP24: an update trigger fires for the wrong updates

- **Found by:** the tester of SQL functions (a model).
- **Symptom:** `UPDATE OF` a generated column never fired, and `OLD.* IS DISTINCT FROM NEW.*` fired for equal
  intervals, `jsonb` and arrays.
- **Cause:** only the named columns counted, and the comparison used encodings.
- **Fix:** generated columns count as in PostgreSQL, and `test_difference` compares values.
- **Cost:** that condition is not compiled if the statement assigns an interval, `jsonb` or an array of fractions.
- **Test:** `test_update_triggers_compare_values_and_see_generated_columns`.
