# GW6: a second conversion changes the first

- **Found by:** the SQL tester (a model).
- **Symptom:** `text::timestamptz` lost its offset under a further conversion, and shifts used the wrong width.
- **Cause:** `relabel_type` overwrote the type in which a function computes.
- **Fix:** functions keep that type in `computed_type`.
- **Twins:** `is_same_expression` took `time::text` and `time::timestamptz::text` for one aggregate argument. It now
  compares the types of a function's arguments.
- **Cost:** 16 bytes for each expression node.
- **Test:** `test_chained_casts_match_postgres` (random, two zones) and
  `test_function_keeps_its_type_under_a_conversion`, which fail with 0.3.0.
