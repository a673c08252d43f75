# GW40: a cast of a null text in a table definition closes the connection

- **Found by:** the tester of the SQL fixes (a model).
- **Symptom:** `DEFAULT NULL::text::int` ended the session.
- **Cause:** the fix of GW8 read the null operand as a string.
- **Fix:** a null operand depends on nothing.
- **Twins:** the null interval was already handled.
- **Cost:** none.
- **Test:** `test_default_casts_of_text_match_postgres`, which fails without the fix.
