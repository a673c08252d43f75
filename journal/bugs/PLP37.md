# PLP37: CASE of rows rounds their fields

- **Found by:** the tester of SQL functions (a model).
- **Symptom:** `ROW(true, 2.75)` became 3 beside `ROW(false, 0)`.
- **Cause:** all rows were converted to the type of the first.
- **Fix:** anonymous rows get the common type of each field.
- **Cost:** none.
- **Test:** `test_builtin_functions`.
