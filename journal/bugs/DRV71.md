# DRV71: fetching one row of a large table fails

- **Found by:** the tester of the clients (a model).
- **Symptom:** asyncpg's `fetchrow` of 40,000 rows of 2 KB failed with 54000, although `fetch` returned them all.
- **Cause:** the portal kept the rows beyond the limit of its Execute, although the following Sync closes it.
- **Fix:** outside a transaction block, an Execute that a Sync follows discards those rows. The query still reads them.
- **Cost:** none.
- **Test:** `test_row_limit_before_sync_keeps_no_further_rows`, which fails without the fix.
