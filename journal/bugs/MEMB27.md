# MEMB27: the primary trims its log before the first witnesses have it

- **Found by:** the core tester (a model).
- **Symptom:** a node whose disk lagged by 45 MiB in one partition could not take over after a crash.
- **Cause:** epochs became durable without that node, and the primary trimmed during the backfill.
- **Fix:** acknowledgements say whether a witness is backfilling. Until it ends, those records count as not durable: they stay,
  and bound new writes.
- **Twins:** the records that a witness has not synced.
- **Cost:** writes are refused if a first backfill lasts for `catch_up_log_bytes` of log.
- **Test:** `WitnessLogScenarioTest.PrimaryKeepsItsLogUntilADelayedFirstBackfill`.
