# GW122: five time and interval inputs differ from PostgreSQL

- **Found by:** the tester of the SQL fixes (a model).
- **Symptom:** `1 week ago` and `5 02:00` were refused, and `02:00 1.5 day` was 12 hours longer than in PostgreSQL.
- **Cause:** `parse_interval` and `read_interval_term` lacked these rules.
- **Fix:** the three interval forms match PostgreSQL.
- **Still open:** `read_time_of_day` accepts `20240102T1011-05:30` and refuses `20240102T1060`; PostgreSQL does the opposite.
  No fix was attempted.
- **Test:** `test_near_misses_of_rarer_input_forms_match_postgres`, which fails without the fix, and
  `test_times_without_colons` in `tests/known_issues/test_gateway_faults.py`, expected to fail.
