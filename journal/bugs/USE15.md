# USE15: tessdb_last_commit_epoch() returned the epoch of an earlier write

- **Found by:** the tester of applications (a model).
- **Symptom:** `UPDATE ...; SELECT tessdb_last_commit_epoch()` returned a durable epoch, and a power loss removed the update.
- **Cause:** the query string is one transaction, so the call preceded the commit.
- **Fix:** if that `SELECT` alone ends an implicit transaction, the commit precedes it; it cannot fail. Any other call in a
  transaction that writes fails with 55000.
- **Cost:** such a transaction can no longer store the epoch of the previous one without reading it first.
- **Test:** `test_last_commit_epoch_is_never_that_of_an_earlier_write`.
