# PLP44, TXN10, TXN9: a statement failed or ran again after its commit

- **Found by:** the testers of routines and of transactions (models).
- **Symptom:** a compiled debit with 20 MB of notices failed with 54000 after its commit (TXN10), or ran again and answered a
  balance that was not stored (PLP44). At a drain timeout, a committed write got 57P01, which means "not started" (TXN9).
- **Cause:** each check after a commit had to exempt itself. Five did, and the limit of notices, the retry loop and the check for a
  shutdown before a Sync did not.
- **Fix:** the commit suspends all limits and interrupts of its `SessionTask` until the statement has ended. The retry loop stops
  at a commit. Any error that remains becomes 08007 with the commit's ID, and so does the end of the session in a later statement of
  the same request. A compiled program that raises an error has skipped its writes, so it discards its commit first.
- **Rejected:** suspending the shutdown until `ReadyForQuery`, because `COMMIT; SELECT pg_sleep(600)` would hold the gateway.
  Truncating the notices, because they are already in memory.
- **Cost:** none in requests.
- **Test:** `tests/gateway/test_final_commits.py`.
