# DRV18: logins keep Accounting-On from releasing leases

- **Found by:** the client tester (a model).
- **Symptom:** FreeRADIUS acknowledged the request, and all 24,000 leases stayed.
- **Cause:** GW29: each new lease in the range fails the optimistic update.
- **Fix:** the range writes of GW29.
- **Cost:** as GW29.
- **Test:** that of GW29, which has the same kind of statement.
