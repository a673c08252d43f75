# TXN5: a rolled-back error of a sliced read failed all later statements

- **Found by:** the tester of transactions (a model).
- **Symptom:** after `ROLLBACK TO`, a read without a division failed with 22012.
- **Cause:** both the primary and the client kept the first error of a slice for the whole transaction.
- **Fix:** an error that a read meets in a row locks that row, and is logged with a token like any slice. The client fails only that
  batch. A sweep runs to its end first, which needs no new message to abandon it. After any other error, later statements get 40001.
- **Compatibility:** a client of 0.5.0 treats the reply as before, and a primary of 0.5.0 sends no token, which gives 40001.
- **Cost:** a failing sliced read of a range takes as long as a successful one.
- **Test:** `test_block_continues_after_a_failed_read_of_its_large_writes`.
