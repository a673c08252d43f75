# TXN32: an older large statement waited without a timeout

- **Found by:** the second tester of transactions (a model).
- **Symptom:** it still waited after 30 s, through a gateway with `--timeout 2`.
- **Cause:** each resend of a waiting slice got a new deadline.
- **Fix:** a slice keeps its first deadline, which is that of the statement or else the gateway's default.
- **Cost:** none.
- **Test:** `test_large_statement_waits_for_another_only_until_its_timeout`.
