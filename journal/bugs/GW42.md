# GW42: a statement with tessdb_transaction_id() fails after an earlier ALTER TABLE

- **Found by:** the tester of the SQL fixes (a model).
- **Symptom:** 40001 without any concurrency.
- **Cause:** the existence of an ID forbade a new attempt.
- **Fix:** only a commit that may have an outcome under that ID forbids it.
- **Twins:** an ID from an earlier statement of the same query string.
- **Cost:** none.
- **Test:** `test_statement_with_a_transaction_id_is_planned_again`, which fails with 0.3.0.
