# GW68: an `HH:MM` term may repeat the units of an interval

- **Found by:** the tester of clients and connectors (a model).
- **Symptom:** `'1h 02:00'` and `'2024-01-02-05'` yielded values, and `'20240101T100000'` was refused.
- **Cause:** such a term recorded no units, a minus sign after a date began an offset, and a time needed colons.
- **Fix:** all three follow PostgreSQL, and so does a fraction of seconds before milliseconds.
- **Cost:** none.
- **Test:** `test_near_misses_of_rarer_input_forms_match_postgres`.
