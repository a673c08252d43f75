# ADM4: import stores invalid values

- **Found by:** the tester of the operator's tools (a model).
- **Symptom:** `N/A` was stored as `jsonb` and -5 as `time`, and `import` and `COPY` could not exchange `uuid`,
  `time`, `interval` or arrays.
- **Cause:** the tools knew only the stored type.
- **Fix:** they use the gateway's conversions, through `ColumnFormat`. The import also reads the valid stored forms
  that 0.5.0 has exported. New tables have a check for `time` and `interval`, which binds the library too. The nodes
  cannot validate JSON or arrays.
- **Cost:** the tools parse JSON, and link the gateway.
- **Test:** `test_values_have_the_format_of_sql`.
