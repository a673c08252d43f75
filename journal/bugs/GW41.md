# GW41: import rejects a row with a winter and a summer time

- **Found by:** the tester of the SQL fixes (a model).
- **Symptom:** the export of a valid row failed its check.
- **Cause:** the fix of GW7 applied one UTC offset to all conversions of a check.
- **Fix:** each of the first four converted columns may also be one hour ahead.
- **Twins:** two offsets within one column's expression, or more than four independent columns, can still be rejected.
- **Cost:** up to 1,575 alternatives for a row that fails in UTC.
- **Test:** `test_import_accepts_a_row_with_a_winter_and_a_summer_time`, which fails with 0.3.0.
