# MEMB231: a pause of a witness counts as a slow disk (fixed)

- **Found by:** `tessdb_sim --seed 1200015469` at e908df4b, as a gap in the witness files.
- **Symptom:** an epoch became durable before the witness had synced it, although its disk worked. A power loss in the next milliseconds that also destroyed
  the last replica's disk would have lost that epoch.
- **Trigger:** the witness is paused during a write for over half of `disk_timeout`, and is not replaced: it is the arbitrator, or all processes pause.
- **Cause:** both timeouts of a witness's disk included the time in which its process did not run.
- **Fix:** they count at most an eighth of `disk_timeout` between two polls. A log that waits for its disk is polled twice as often as that.
- **Test:** `PauseOfTheWitnessIsNoReasonToSkipItsDisk`.
