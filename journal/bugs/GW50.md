# GW50: the input forms of GW32 accept invalid literals and refuse a valid one

- **Found by:** the tester of that fix (a model). It was never released.
- **Symptom:** two strings with a block comment and a line break between them were joined, `'20240101-05'` and `'1m1m'` yielded
  values, and `'00002024-01-02'` was refused.
- **Cause:** comments became whitespace everywhere, any eight digits were a compact date, and interval units could repeat.
- **Fix:** a block comment after a string stays, a compact date has no separator after it, and a repeated unit is a syntax error.
  The syntax of a date is checked before the range of its year, so `'20240101-05'` gets 22007 as in PostgreSQL.
- **Cost:** `'1 day 2 days'`, which PostgreSQL refuses too, is no longer accepted.
- **Test:** `test_near_misses_of_rarer_input_forms_match_postgres`.
