# DRV9: above 32,768 expired contacts, Kamailio's timer never deletes one again

- **Found by:** the driver tester (a model).
- **Symptom:** each run of the timer failed with 54000.
- **Cause:** it sends one `DELETE`. The gateway read the rows and sent one operation for each, of which a transaction has 32,768.
- **Fix:** at a limit, the gateway plans the statement again as one range operation. The engine runs a large one as a broadcast write: a
  planned transaction in which each partition locks and writes its own rows. The package's statement works unchanged.
- **Twins:** DRV14, GW29, DRV18, the same statements inside `BEGIN`, and the library's range writes.
- **Limit:** 131,072 written rows for each worker. Without that bound, four workers deleted 1.5 million contacts in 6 s, but other
  inserts waited for up to 3 s and nodes were suspended (a build with -O1 on a busy host).
- **Cost:** the first plan reads the range in vain. In the same setting, 200,000 contacts took 0.7 s and delayed other inserts by up
  to 260 ms. Requests have a new flag, because a library of 0.3.0 cannot parse a row count above 131,072.
- **Failed attempts:** a timer route that deleted in batches only changed the documented configuration. A dependent range write
  alone would copy every row to one partition, within 18 MiB.
- **Tests:** `test_kamailio_deletes_a_backlog_of_expired_contacts`, `tests/gateway/test_range_writes.py` and `BroadcastScenarios`.
