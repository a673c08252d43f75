# DRV14: FreeRADIUS acknowledges Accounting-On but releases no lease

- **Found by:** the driver tester (a model).
- **Symptom:** the leases stayed once the NAS had used 32,768 addresses.
- **Cause:** the package updates all of them in one statement, which failed as in DRV9, and ignores its failure.
- **Fix:** the range writes of DRV9. The documented policy `update_leases` sends the package's statement, and withholds the
  acknowledgement if it fails for any other reason.
- **Twins:** the package's statement that closes the sessions in `radacct`. It uses `extract(epoch FROM ...)` of a column, which a range
  write now computes with operators.
- **Cost and limit:** as DRV9.
- **Failed attempt:** a policy that released leases in batches was not atomic, and could starve (DRV18).
- **Test:** `test_freeradius_accounting_on_renews_sessions_and_releases_all_leases`, with the package's module and with the policy.
