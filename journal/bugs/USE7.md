# USE7: JDBC cannot write a time

- **Found by:** the tester of applications (a model).
- **Symptom:** `08:30:00+00` failed with 22007.
- **Cause:** the parser accepted no offset.
- **Fix:** it skips one, as PostgreSQL does.
- **Cost:** none.
- **Test:** `test_builtin_functions`.
