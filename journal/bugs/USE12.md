# USE12: psql describes tables wrongly

- **Found by:** the tester of applications (a model).
- **Symptom:** `\d` omitted foreign keys, defaults and views, and showed a partial unique index as not unique.
- **Cause:** it read only the cluster's schema.
- **Fix:** it also lists what the gateway keeps: defaults, generated columns, checks, foreign keys in both directions,
  triggers and views.
- **Cost:** none.
- **Test:** `test_psql_describes_what_only_the_gateway_knows`.
