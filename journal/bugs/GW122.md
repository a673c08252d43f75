# GW122: five time and interval inputs differ from PostgreSQL

- **Found by:** the tester of the SQL fixes (a model).
- **Symptom:** `1 week ago` and `5 02:00` were refused, and `02:00 1.5 day` was 12 hours longer than in PostgreSQL.
  `20240102T1011-05:30` was accepted and `20240102T1060` refused; PostgreSQL does the opposite.
- **Cause:** `parse_interval`, `read_interval_term` and `read_time_of_day` lacked these rules.
- **Fix:** all five match PostgreSQL. `import` still checks the fields of a time without colons.
- **Cost:** none.
- **Test:** `test_near_misses_of_rarer_input_forms_match_postgres` and `test_times_without_colons` in
  `tests/gateway/test_expressions.py`. Both fail without the fixes.
