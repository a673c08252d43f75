# SRE3: due rows wait for those that are not due

- **Found by:** a model that adapted operators' public reports.
- **Symptom:** 200 expired rows stayed readable for 11 s beside a table of 12 million rows.
- **Cause:** one sweep of bounded rate covered all tables.
- **Fix:** an [index of the expiry times](../row_expiry.md). Beside 6 million rows, the delay is now 0.3 s.
- **Cost:** 24 bytes for each row of an expiring table.
- **Tests:** `tests/gateway/test_row_expiry.py` and `ExpiryIndexTest`.
