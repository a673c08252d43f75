# USE6: drivers cannot look up a type

- **Found by:** the tester of applications (a model).
- **Symptom:** JDBC's `getObject` failed for `jsonb`, and asyncpg's `set_type_codec` did too.
- **Cause:** their queries need `current_schemas`, `regproc` and more columns of `pg_type`.
- **Fix:** the gateway has them, and rows for array types. `typtype` is a `bytea`, which has the binary format of
  `"char"`.
- **Cost:** none.
- **Test:** the scripts of USE6 and USE9.
