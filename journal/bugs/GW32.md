# GW32: valid PostgreSQL input gets a data or syntax error

- **Found by:** the client tester (a model).
- **Symptom:** a comment within `NOT IN` (also in DOC15), `'20260301'`, an offset after `BC`, `'1h30m'`, IPv4 octets
  with leading zeros, `abs('-3')`, and `DEALLOCATE` of a long name failed.
- **Cause:** the parsers accepted fewer forms, and libpg_query's lookahead does not skip comments.
- **Fix:** each form is accepted. Comments become spaces before parsing.
- **Twins:** `NULLS FIRST` and `WITH TIME ZONE` have the same lookahead. Dates such as `1/2/2024` and `tomorrow`, and
  intervals with `ago`, still get 22007; the documented form is ISO 8601. The other three parts of DOC15 were not tried.
- **Cost:** one more lexical scan of a text that contains a comment marker.
- **Test:** `test_rarer_input_forms_match_postgres`, which fails with 0.3.0.
