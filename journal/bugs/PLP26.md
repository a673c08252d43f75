# PLP26: DISTINCT in an aggregate compares encodings

- **Found by:** the tester of SQL functions (a model).
- **Symptom:** `array_agg` kept 1.0 and 1.00, and `jsonb_agg` sorted 10 before 9.
- **Cause:** it compared encoded records and JSON text.
- **Fix:** the argument is the sort key, and equal keys are removed after the sort.
- **Cost:** none.
- **Test:** `test_builtin_functions`.
