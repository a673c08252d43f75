# GW11 = DRV16: a statement without a request answers from an old schema

- **Found by:** the SQL tester and the driver tester (models).
- **Symptom:** valid inserts failed with 22001, and `LIMIT 0` listed old columns or read a dropped table.
- **Cause:** only a request compared the schema version.
- **Fix:** `run_confirmed_plan` confirms all tables of the plan before the first row, the command tag or an error, and
  the statement starts again if one has changed.
- **Twins:** a joined table that no request reaches. `EXPLAIN` and `COPY` already refreshed the schema.
- **Cost:** one round trip for a statement on a table that sent no request.
- **Test:** `test_first_statement_uses_the_replaced_table` in `tests/gateway/test_schema_changes.py`, which fails with
  0.3.0.
