# CHK20: a lateral function runs for each row of a later join

- **Found by:** the tester of the fixes (a model).
- **Symptom:** accounts were charged once for each joined row.
- **Cause:** the fix of PLP34 put the call after all tables.
- **Fix:** it follows the sources that are written before it, and precedes the later ones.
- **Cost:** a later table cannot come first in such a join.
- **Test:** `test_calls_match_postgres[joined]`.
