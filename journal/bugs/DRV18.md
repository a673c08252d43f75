# DRV18: logins keep Accounting-On from releasing leases

- **Found by:** the client tester (a model).
- **Symptom:** FreeRADIUS acknowledged the request, and all 24,000 leases stayed.
- **Cause:** GW29: each new lease in the range fails the optimistic update.
- **Fix:** with the batches of DRV14, the request is no longer acknowledged while leases remain.
- **Still open:** a batch can still starve if new leases expire before the earlier ones. The tester's case, whose
  earlier leases end in 2100, left 3,525 of them and got no reply.
- **Cost:** as DRV14.
- **Test:** none of its own.
