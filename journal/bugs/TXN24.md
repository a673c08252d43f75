# TXN24, TXN16: NOWAIT and SKIP LOCKED discarded the steps of their subqueries

- **Found by:** the tester of transactions (a model).
- **Symptom:** `COMMIT` succeeded without the debit of a function in a subquery, or without validating the subquery's read.
- **Cause:** the read of candidates removed all steps since it had begun to evaluate its arguments.
- **Fix:** it removes only the steps of its own request, only if no later step can depend on them, and asserts that none writes.
- **Cost:** a row that a function in the condition has examined stays validated.
- **Test:** `test_locking_clause_keeps_the_steps_of_its_subqueries`.
