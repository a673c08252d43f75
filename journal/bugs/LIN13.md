# LIN13: a unique key cannot be added to large rows with checks

- **Found by:** the tester of recorded histories (a model).
- **Symptom:** `add_unique_key` fails with `kLimitExceeded` for valid rows of 240 KB with six checks.
- **Cause:** the build rewrites 128 rows at a time, whatever their cost. Row expiry had the same flaw (API6).
- **Fix:** a batch that exceeds a limit is repeated with half as many rows, down to one.
- **Cost:** up to seven failed batches in such a build.
- **Test:** `lin13_*.py`.
