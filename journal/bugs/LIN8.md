# LIN8: an optimistic transaction without a write ignores `waits_for_durability`

- **Found by:** the tester of the library (a model) by reading, and shown by the tester of recorded histories (a model).
- **Symptom:** a transaction that read "already paid" and wrote nothing succeeded at once, although a power loss could remove the payment.
- **Cause:** such a transaction sends no commit, and only the commit carried the option.
- **Fix:** it waits for the epoch of its reads, within its timeout. If that is lost, it fails with `kConflict`, so `run_optimistic` runs it again.
- **Cost:** the wait that the option asks for.
- **Tests:** `OptimisticRunnerTest.TransactionWithoutAWrite*`.
