# MEMB185: a simulated recovery asks for a backup

- **Found by:** the simulator, in 1 of the 8,000 seeds from 940000001 on cfe3bbf: `tessdb_sim --seed 940000181 --trace logs`.
- **Symptom:** in the check that runs without the peers of the stopped nodes, six nodes wait for a disk that restores the epoch after the
  durable one in group 2. `status` advises a backup.
- **Trace:** the absent node 5 fetched partition 4 up to LSN 207, and the arbitrator's next archive started after LSN 209.
  1. The arbitrator acknowledged LSNs 208 and 209, and was cut off before it learned that they were committed.
  2. The group was sealed from its live replica, node 6, whose log ended at LSN 213.
  3. The arbitrator did not have the seal's last record, so `truncate_to_seal` discarded everything after its commit LSN.
  4. Node 6 restarted and returned with a log that began after LSN 209. The stream started there, and no process could backfill the two records.
- **Causes:** step 3 discarded acknowledged records. And while its group was offline, a replica dropped records that no witness had synced.
- **Wrong guesses:** a case of [MEMB184](MEMB184.md), or a gap from an earlier power loss. The run has one generation.
- **Fix:** a log keeps every record that the seal may contain, and commits those of the seal's last term. A replica of an offline group keeps its log and completes no checkpoint.
- **Tests:** `TruncateToSealTest` and `WitnessKeepsTheRecordsThatItAcknowledgedBeforeASeal`. `WitnessedLogCheck` finds such a gap at the next watermark of any random run, without a takeover.
