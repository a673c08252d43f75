# DRV19: a session that Accounting-Off closes keeps its old expiry

- **Found by:** the client tester (a model).
- **Symptom:** its row was deleted before the retention had passed.
- **Cause:** the policy renewed `expires_at` only for `Interim-Update` and `Stop`.
- **Fix:** it renews the sessions that `Accounting-On` and `Accounting-Off` close.
- **Twins:** a repeated `Start`.
- **Cost:** one more statement for each of those requests.
- **Test:** `test_freeradius_accounting_on_renews_sessions_and_releases_all_leases`, which fails with the previous
  configuration.
