# ACL21: an audit record omits dropped tables

- **Found by:** the tester of access control (a model).
- **Symptom:** after one `DROP TABLE` of 51 tables, 11 were in no audit record.
- **Cause:** the description of a change cut its list of tables, or of SQL objects, at 1,000 characters.
- **Fix:** it names all. The size of a schema change bounds the line.
- **Cost:** longer log lines.
- **Test:** `tests/reproductions/access/acl21_*`.
