# PLP27: built-in functions differ

- **Found by:** the tester of SQL functions (a model).
- **Symptom:** eight expressions of `substr`, `array_remove`, `array_position`, `string_to_array`, `char(n)` and JSON
  had other values.
- **Cause:** omitted cases, and `substr` was an alias of `substring`.
- **Fix:** each follows PostgreSQL's rule.
- **Cost:** none.
- **Test:** `test_builtin_functions`.

Later inputs of the same kind were `array_agg` and subscripts of `char(n)`, the separator of `concat_ws`, `sign` of NaN
and a number cast from `jsonb` to `boolean`.
