# GW41: import rejects a row with a winter and a summer time

- **Found by:** the tester of the SQL fixes (a model).
- **Symptom:** the export of a valid row failed its check.
- **Cause:** the fix of GW7 applied one UTC offset to all conversions of a check.
- **Fix:** `import` evaluates the checks of such a row in each zone that a session can have, and sends the offset of each conversion
  in the first zone that passes. The cluster evaluates the checks with those offsets.
- **Replaced:** letting each of four columns be one hour ahead. It missed two offsets in one column's expression, a fifth column,
  Lord Howe's half hour, local mean times and fixed offsets outside -12 to +14 hours.
- **Cost:** about 3,500 local evaluations for a row that fails in all zones.
- **Test:** `test_import_accepts_a_row_with_a_winter_and_a_summer_time`, which fails with 0.3.0, and the five cases of
  `test_import_accepts_every_exported_row`, which fail with the replaced fix.
