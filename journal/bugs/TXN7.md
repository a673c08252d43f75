# TXN7, USE5, TXN2, ADM9: a constraint counted before its validation, and another session undid it

- **Found by:** the testers of transactions, applications and administration (models).
- **Symptom:** after a gateway's death, `CREATE UNIQUE INDEX IF NOT EXISTS ... WHERE` succeeded over duplicates. A backup had the
  constraint of a failed statement. Of two equal `ALTER TABLE`s, the loser removed the winner's constraint.
- **Cause:** the addition was stored as valid, and an error undid any addition with the same text.
- **Fix:** a validation object with a random number commits with the addition, and for a partial key with the start of its index. Only
  a change that names the number finishes or undoes it. Backups omit such a constraint, and a repetition resumes it.
- **Rejected:** a flag in `TableAddition`. A gateway of 0.5.0 encodes an addition again to drop it, and would conflict forever.
- **Cost:** one more schema change for each validated constraint. A partial unique index with the name of an added constraint of its
  table, which it silently replaced, now gets 42710.
- **Tests:** `tests/gateway/test_concurrent_definitions.py`.
