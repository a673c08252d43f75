# GW2 = DRV1: parameters are converted through the column types of a replaced table

- **Found by:** the SQL tester and the driver tester (models).
- **Symptom:** after a migration through another gateway, `'007'` was stored as `'7'`.
- **Cause:** Parse inferred types from the thread's cached schema, and a new plan took them for declared.
- **Fix:** a statement is unconfirmed until the cluster has answered a request under its schema version. Until then a
  new plan infers again, and the portal parses its raw values again. Parse confirms at once, by an empty read, unless
  the statement is unnamed and Bind follows.
- **Twins:** errors of Bind (values, format counts) are now reported only after a confirmation. See also DRV2 and GW11.
- **Cost:** one round trip for each named Parse. An unnamed Parse with Bind and Execute has none, and copies its Bind
  message.
- **Test:** `tests/gateway/test_schema_changes.py` compares fixed and random migrations with PostgreSQL, and fails with
  0.3.0.
