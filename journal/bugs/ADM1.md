# ADM1, PLP46, ADM14, ADM18, USE4: a table's SQL objects outlived it

- **Found by:** the testers of administration, routines and applications (models).
- **Symptom:** a restored or new table got the triggers and defaults of a dropped one, a backup carried them to a live table, and an
  added identity's sequence survived `DROP TABLE` and ignored `RESTART IDENTITY`.
- **Cause:** only the name linked them, and only a gateway's next `CREATE` removed orphans.
- **Fix:** the home of a schema change logs its dependent changes (`list_dependent_changes`), for every interface. Backups and restores
  select objects by their tables, so they ignore the orphans of 0.5.0. A restore sets the objects after it has created the tables.
- **Rejected:** deriving the removals in the replay, which would change the meaning of old logs.
- **Cost:** the log record has an appended list, from protocol version 6 on. `DROP TABLE` gets 2BP01 if another table's default uses its
  added identity.
- **Tests:** `tests/transfer/test_table_objects.py`, `TableNeitherLeavesNorInheritsObjects`.
