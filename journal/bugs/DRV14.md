# DRV14: FreeRADIUS acknowledges Accounting-On but releases no lease

- **Found by:** the driver tester (a model).
- **Symptom:** the leases stayed once the NAS had used 32,768 addresses.
- **Cause:** the package updates all of them in one statement, and ignores its failure.
- **Fix:** the documented policy `update_leases` releases only live leases, 4,096 at a time, and withholds the
  acknowledgement if some remain.
- **Still open:** the package's own statement, as in DRV9, and a NAS that was the last to use more than 131,072
  addresses.
- **Cost:** the release is no longer one transaction.
- **Test:** `test_freeradius_accounting_on_renews_sessions_and_releases_all_leases`, which fails with the previous
  configuration.
