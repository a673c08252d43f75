# PLP25: 'now' is frozen in a function

- **Found by:** the tester of SQL functions (a model).
- **Symptom:** the literal kept the time of the first call.
- **Cause:** the plans and programs of functions were cached regardless.
- **Fix:** such a query is neither cached nor compiled.
- **Cost:** a call that reaches `'now'` or `'today'` takes the general path.
- **Test:** `test_time_literal_of_function_is_current`.
