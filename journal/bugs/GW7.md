# GW7: a CHECK that depends on the time zone makes a backup unrestorable

- **Found by:** the SQL tester (a model).
- **Symptom:** `restore`, `import` and `CREATE UNIQUE INDEX` rejected stored rows.
- **Cause:** they evaluated in UTC a check that the gateway had evaluated in the writer's zone.
- **Fix:** `restore` and the backfill skip such checks. `import` sends a row that fails in UTC once more, with the
  condition that each such check holds at some offset from -12 to +14 hours. Skipping them in `import` would have
  accepted rows that no session could write.
- **Twins:** the backfill of a unique key. For daylight saving time, see GW41.
- **Cost:** `import` isolates each such row by halving its batch.
- **Test:** `tests/gateway/test_time_zone_checks.py`, with a backup that 0.3.0 wrote. All three tests fail with 0.3.0.
