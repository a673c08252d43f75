# GW18: staged tables outlive their gateway, and backups contain their rows

- **Found by:** the SQL tester (a model).
- **Symptom:** a backup had 40,000 uncommitted rows.
- **Cause:** a staged table is an ordinary table without an owner.
- **Fix:** backups omit staged tables, and SQL resolves their names only in `DROP TABLE`.
- **Still open:** a crashed gateway's staged tables stay until someone drops them, and the library can read them by
  name. A lease needs an owner in the catalog; that was not attempted.
- **Twins:** GW5 and GW22.
- **Cost:** none.
- **Test:** `tests/gateway/test_staged_tables.py`, which fails with 0.3.0.
