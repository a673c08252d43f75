# PLP3: GROUP BY calls a function twice

- **Found by:** the tester of SQL functions (a model).
- **Symptom:** one account of each group was charged twice, and so was each account for `ORDER BY` of an enum result.
- **Cause:** a key and the output were separate evaluations of one expression.
- **Fix:** a volatile key of a group, a window or a sort is stored in the row. The conjuncts of a filter, the operands
  of a function in `FROM` and the parts of `avg` had the same mistake, and now share their calls.
- **Cost:** none for other queries.
- **Test:** `test_calls_match_postgres[repeated]`, `test_random_queries_make_the_calls_of_postgres`.
