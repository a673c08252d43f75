# PLP16: NULLIF of an interval returns microseconds

- **Found by:** the tester of SQL functions (a model).
- **Symptom:** 90 seconds became 90000000.
- **Cause:** the result was the operand of the comparison, which is the length.
- **Fix:** the result is the interval itself.
- **Cost:** none.
- **Test:** `test_builtin_functions`.
