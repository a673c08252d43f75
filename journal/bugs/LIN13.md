# LIN13: a unique key cannot be added to large rows with checks (open)

- **Found by:** the tester of recorded histories (a model).
- **Symptom:** `add_unique_key` fails with `kLimitExceeded` for valid rows of 240 KB with six checks.
- **Cause, from reading:** the build rewrites 128 rows at a time, whatever their cost. Row expiry has the same flaw (API6).
- **Test:** `lin13_*.py` is expected to fail. No fix was tried.
