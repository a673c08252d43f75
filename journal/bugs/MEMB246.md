# MEMB246: a disk stall that has ended takes the last replica offline

- **Found by:** `tessdb_sim --seed 4500024007` on 2f0f4773, one of about 26,500 seeds: `with a node of each group: ... group 1 is offline`.
- **Symptom:** the disk of node 6 stalls for 492 ms. Both peers crash 1 ms after the stall, and 14 ms later a view seals the group, so a write fails.
  The group returns by itself after 188 ms, with node 6 alone, and the write then commits.
- **Cause:** `LocalReplica::update_slow_disk` remembers a slow sync for `disk_timeout`, and does not distinguish one stall that has ended from a disk that is
  still slow. It sets `blocks_durable_epoch` as soon as the node is the last replica and the durable epoch lags by nine tenths of `max_durable_lag`.
- **Why it is rare:** in this seed `max_durable_lag` (450 ms) is only 5.3 epochs, so the lag was still near the limit 160 ms after the disk's exclusion.
  By default it is 125 epochs, and the lag must exceed 4.5 s, although a stalled disk that has a peer is excluded after 2 s.
- **Fix:** a slow sync counts only if it was still running after the node had become the last replica.
- **Test:** `SlowMachineScenarioTest.StallThatHasEndedDoesNotTakeTheLastReplicaOffline`.
