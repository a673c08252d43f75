# USE19: a driver's row limit does not stop a writing function

- **Found by:** the tester of applications (a model).
- **Symptom:** asyncpg's `fetchval` of `SELECT redeem(id) FROM voucher` redeemed all vouchers.
- **Cause:** the executor never learned the row limit of an Execute.
- **Fix:** if a Sync closes the portal, the limit acts as a `LIMIT`. In a block it does so for the unnamed portal of a
  query that can write or has `SKIP LOCKED`, which is how drivers ask for the first rows.
- **Later:** [CHK27](CHK27.md) narrows the queries that are truncated in a block.
- **Cost:** such a portal cannot be continued (0A000). Still open: a named portal in a block makes all calls at its
  first Execute, because the executor cannot be suspended.
- **Test:** `test_row_limit_stops_the_calls_of_a_query`.
