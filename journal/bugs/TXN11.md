# TXN11, KB15: two holders of one advisory lock both committed

- **Found by:** the tester of transactions (a model).
- **Symptom:** with two gateways, or a holder that took 1.5 s, two clients each debited 60 of 100 on a second connection.
- **Cause:** the lock was one of a single gateway, and its loss failed nothing.
- **Fix:** the lock is also a row of `$staging_lease` that names its holder. The gateway renews it every 500 ms. A waiter
  overwrites it only after 5 s without a renewal, and `COMMIT` fails with 40001 if a row has another holder.
- **First attempt:** a waiter took the lock after 1 s, like a row lock. The slow holder's `COMMIT` failed, but its debit on the second
  connection had committed, so the balance was still -20.
- **Rejected:** a lease, because its holder cannot learn whether another has passed it. A step of the transaction, because the function
  can run while the rows of another step are passed on.
- **Later:** autocommit statements take it too ([KB15](KB15.md)).
- **Cost:** two writes and a read for each lock, and a call that can take one is not compiled in a block.
  A stalled client delays the waiters until their timeouts, as in PostgreSQL.
  A gateway that crashes leaves the rows of its locks until their next use.
- **Test:** `test_advisory_lock_lasts_until_its_gateway_stops_renewing_it`.
