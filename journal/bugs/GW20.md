# GW20: a waiting scan reads a replaced table with the old types

- **Found by:** the SQL tester (a model).
- **Symptom:** a binary `SELECT` returned heap addresses as prices.
- **Cause:** each reopening of a scan compiles its query by name, after the caller has checked the schema.
- **Fix:** `ScanQuery::expected_columns` makes the scan fail with `kSchemaChanged`, and the gateway plans again. The
  binary encoder checks each value's type.
- **Twins:** `COPY TO`, `export` and `scan` pass their columns too. `backup` compares the schema after the first page.
- **Cost:** none. Changes of other tables do not disturb a scan.
- **Test:** `test_waiting_scan_uses_the_types_of_a_replaced_table` in `tests/gateway/test_scans.py`, which fails with
  0.3.0.
