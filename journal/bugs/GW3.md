# GW3: above 16 clients, whole-table SELECTs starve

- **Found by:** the SQL tester (a model).
- **Symptom:** with 64 clients, queries failed after 10 s while others finished at once.
- **Cause:** a refused scan held its other slots while it backed off, and new scans overtook it.
- **Fix:** a refused scan releases all slots. Each client queues its scans in arrival order, and only the first retries,
  with a new epoch, after a random delay below 20 ms. Between clients the order is random, not first come, first served.
- **Twins:** backups, exports and unique key builds use the same queue.
- **Cost:** a client with a waiting scan asks every partition about 100 times a second.
- **Test:** `WaitingScanTest.HoldsNoSlotAndIsNotOvertaken`, which fails without the fix.
