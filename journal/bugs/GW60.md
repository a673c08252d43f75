# GW60: `ROLLBACK TO` after a `LIMIT 1` query reads the whole table

- **Found by:** the tester of clients and connectors (a model).
- **Symptom:** with 10,000 rows of 2 KB, it failed with 54000 and ended the transaction.
- **Cause:** the read that replaces a rolled-back step returned all columns of its whole range.
- **Fix:** it returns the columns that the removed steps use. It keeps conditions that cannot fail, and then also the limit, plus
  the number of rolled-back rows. If all columns are too large for an update of a string, it returns the row's version.
- **Twins:** `count(*)`, a failed query, and updates by key.
- **Cost:** the version is a second attempt, and also changes with a write of equal values.
- **Test:** `test_rollback_reads_only_what_its_statements_have_used`.
