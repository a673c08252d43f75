# USE19: a driver's row limit does not stop a writing function

- **Found by:** the tester of applications (a model).
- **Symptom:** asyncpg's `fetchval` of `SELECT redeem(id) FROM voucher` redeemed all vouchers.
- **Cause:** the executor never learned the row limit of an Execute.
- **Fix:** if a Sync closes the portal, the limit acts as a `LIMIT`. In a block it does so for the unnamed portal of a
  query that can write or has `SKIP LOCKED`, which is how drivers ask for the first rows.
- **Later:** [CHK27](CHK27.md) narrows the queries that are truncated in a block.
- **Second fix:** `SuspendedQuery` reads all rows as of the Bind, and evaluates the calls of the select list for each Execute. Such a
  portal can be named, and can continue.
- **Rejected:** suspending the executor's fiber. Its later reads would see the writes of the statements in between, and there is no
  snapshot to read from.
- **Cost:** the block of such a portal is not repeated after a conflict, and its rows count towards the 64 MiB of the session's portals.
- **Open:** a call in a condition, in `FROM` or beside a subquery decides which rows are read, so it cannot wait. A named portal makes
  those calls at its first Execute, and an unnamed one cannot continue (0A000).
- **Tests:** `test_row_limit_stops_the_calls_of_a_query`, `test_named_portal_calls_a_writing_function_as_it_is_fetched`,
  `test_unnamed_portal_with_a_writing_function_continues`. `test_named_portal_evaluates_its_condition_as_it_is_fetched` is expected to fail.
- **Open again:** a value with both a volatile call and a `STABLE` function that reads a table ([CHK64](CHK64.md)).
