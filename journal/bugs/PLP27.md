# PLP27: built-in functions differ

- **Found by:** the tester of SQL functions (a model).
- **Symptom:** eight expressions of `substr`, `array_remove`, `array_position`, `string_to_array`, `char(n)` and JSON
  had other values.
- **Cause:** omitted cases, and `substr` was an alias of `substring`.
- **Fix:** each follows PostgreSQL's rule.
- **Cost:** none.
- **Test:** `test_builtin_functions`.
