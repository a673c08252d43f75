# PLP48: a function that writes runs more often than in PostgreSQL

- **Found by:** a tester (a model) saw it once, and the script repeats it.
- **Symptom:** a call that is both a grouping key and the argument of an aggregate runs twice for each row. A call in a view runs for the rows that `WHERE id = (SELECT 2)` omits. The results are right, but the extra writes commit.
- **Causes:** the stored grouping key replaced its uses everywhere but in aggregates. A filter with a subquery or an outer value was not pushed into a view.
- **Fix:** aggregates use the stored key. The value of such a subquery becomes an argument of the view, and the pushed filter refers to it.
  `IN (SELECT ...)` is not pushed, as in PostgreSQL.
- **Twins, fixed:** equal aggregates shared their calls; an aggregate's `ORDER BY` repeated its argument's call; `VALUES` computed the rows beyond a `LIMIT`.
- **Second fix:** a `WITH` query that only subqueries read runs at its first use. One before a `WITH` query that writes still runs
  first, because that write runs before the main query here and its function must not see it.
- **Cost:** a function with such a query whose call writes is not compiled, and a condition on such a subquery is checked in the gateway.
- **Tests:** `test_calls_match_postgres[aggregated]`, `[filtered]` and `[deferred]`, `plp48_*.py`.
- **Open again:** a `WITH` query that reads a table which its statement may write ([CHK65](CHK65.md)).
