# TEST72: the check of witness files misses a bad disk while a control thread is paused

- **Found by:** `tessdb_sim --seed 4500037957` on 2f0f4773: `the witness files of partition 0 lead ... to LSN 176; expected LSN 179`.
- **Cause:** the check. A write of the arbitrator fails at 3.022 s, and a witness with a bad disk releases epochs without a sync, as designed. `WitnessedLogCheck` excuses that
  only once the worker's report has been delivered. The arbitrator's control thread is paused, so that happens at 3.152 s, after the violation at 3.058 s.
- **Fix:** the check also observes the failed write's reply to the worker.
- **Test:** the seed, with the product of 0.5.0.
