# MEMB11: a returning replica fetches the same records many times

- **Found by:** the membership tester (a model).
- **Symptom:** 976 to 1,159 MiB arrived for 152 MiB of log.
- **Cause:** `LogFetcher` repeated its request to all witnesses every 50 ms.
- **Fix:** it repeats only probes, and has one request for pieces in flight to a witness. The script received 323 MiB in 3.3 s
  (1 run).
- **Twins:** the backfill still repeats its requests, with a delay that grows to 450 ms.
- **Cost:** one more round trip at the start of a fetch.
- **Test:** `WitnessLogScenarioTest.DelayedPieceIsNotRequestedAgain`.
