# USE20: a portal with a function returns rows from after its Bind

- **Found by:** the tester of applications (a model).
- **Symptom:** a cursor for `SELECT get_price(seconds) FROM usage` saw a later `UPDATE`.
- **Cause:** any call counted as a possible write, so the query was not prefetched.
- **Fix:** it is prefetched unless its functions can reach a write.
- **Cost:** still open: a query whose function can write runs at its first Execute, because a portal that is never
  executed must have no effect.
- **Test:** `test_rows_of_a_query_with_a_function_are_those_at_the_bind`.
