# PLP5: an unreached function runs in a write

- **Found by:** the tester of SQL functions (a model).
- **Symptom:** a fee was charged for an `UPDATE` that found no row, and in an unchosen branch.
- **Cause:** the gateway computed all arguments of an operation first, and no subquery counted as volatile.
- **Fix:** `SqlExpression::has_effect` includes subqueries. Such a value is never an argument: the write reads its
  row, and computes it in a stage. 21000 and raised errors of other calls are deferred like data exceptions.
- **Twin:** the rest of a statement saw the writes of a subquery's calls. That now fails with the documented 0A000.
- **Cost:** one more request for such a write outside a compiled program. A condition with such a subquery is tested
  in the gateway.
- **Test:** `test_calls_match_postgres[unreached]`.
