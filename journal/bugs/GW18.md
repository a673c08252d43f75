# GW18: staged tables outlive their gateway, and backups contain their rows

- **Found by:** the SQL tester (a model).
- **Symptom:** a backup had 40,000 uncommitted rows.
- **Cause:** a staged table is an ordinary table without an owner.
- **Fix:** backups omit staged tables, and SQL resolves their names only in `DROP TABLE`.
  Each staged table also has a lease in a hidden table, and any gateway drops one whose lease has not been renewed for the owner's
  `--timeout`. The owner repeats a failed drop, and waits for its drops when it stops.
- **Twins:** GW5 and GW22. The library can still read a staged table by its name, because the gateway does so through it.
- **Cost:** each gateway confirms its schema twice a second. A staged table takes two more writes, and two a second while it exists.
- **Test:** `tests/gateway/test_staged_tables.py`, which fails with 0.3.0.
