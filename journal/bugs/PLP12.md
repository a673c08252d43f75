# PLP12: a user's overload replaces a built-in function

- **Found by:** the tester of SQL functions (a model).
- **Symptom:** after `CREATE FUNCTION round(double precision, integer)`, `round(1.005, 2)` called it.
- **Cause:** routines were tried before the built-in functions.
- **Fix:** both compete in one overload resolution, in which a built-in function hides a routine with the same types.
  Polymorphic functions such as `concat` still come last.
- **Cost:** none.
- **Test:** `test_builtin_function_competes_with_routine`.
