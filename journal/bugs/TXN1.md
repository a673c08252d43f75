# TXN1, TXN28: a transaction did not recheck all definitions that it had used

- **Found by:** the tester of transactions (a model).
- **Symptoms:** a large write committed after a new constraint that it violated (TXN1). A function drew from a dropped sequence
  (TXN28).
- **Cause:** after a schema change, a request rechecked only the tables of its steps and of the client's statement.
- **Fix:** the transaction also collects the tables of its slices and of nested plans, and each request and confirmation checks them.
- **Cost:** a lookup for each such table and request.
- **Tests:** `test_large_write_fails_after_a_new_constraint` and
  `test_function_uses_the_sequence_that_another_gateway_has_replaced`.
