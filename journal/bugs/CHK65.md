# CHK65: a deferred `WITH` query failed with 0A000 after its statement had written its table (fixed)

- **Found by:** a tester of recent fixes (a model), as a regression of [PLP48](PLP48.md).
- **Symptom:** `WITH b AS (SELECT log_id(v) x FROM t) UPDATE t ... RETURNING (SELECT sum(x) FROM b)` was refused, and so was a `WITH` query without a call whose table a function of the select list wrote.
- **Cause:** the query ran at its first use, after the write, and a transaction cannot read rows as they were before its statement wrote them.
- **Fix:** a `WITH` query runs first if it reads a table that the main query or a volatile function of another query may write. That includes the reads of its subqueries, its `STABLE` functions and the queries streamed into it.
- **Cost:** PLP48 is open again for this shape: it makes its calls even if no subquery reads it, as in 0.5.0 (`test_unreached_with_query_on_the_written_table_makes_no_call`, expected to fail).
- **Test:** `test_with_query_reads_a_table_before_its_statement_writes_it`.
