# MEMB61: a node stays "joining" after a cluster recovery

- **Found by:** the simulator: seed 700004856, one of 10,000 from 700000000 on 1dec5ff.
- **Symptom:** the cluster serves, but node 1 never becomes live.
- **Cause:** a backfill paused while its archive had unsynced pieces above a window, and counted the newly appended ones too. Under
  steady writes it never continued. The witness kept answering that it might get the records, so the node never accepted a copy.
- **Fix:** only backfilled pieces count.
- **Twins:** the search for older records uses the same condition.
- **Cost:** none.
- **Test:** `WitnessLogScenarioTest.BackfillEndsAlthoughNewRecordsAlwaysWaitForTheDisk`.
