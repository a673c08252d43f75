# MEMB221: a fetch that fell behind never became a copy (fixed)

- **Found by:** `tessdb_sim --seed 1400002396` at a2f3c287. Eight nodes were still joining 30 s after a cluster recovery.
- **Wrong guess:** the flipped bit in a witness file. It only made two nodes copy one partition.
- **Cause:** a replica starts no copy while a witness says that it collects older records. Only the answer to a probe updated that flag, and no probe is sent while pieces arrive.
  One arbitrator sent 24 replicas a quarter of what their groups wrote, so the backlog grew forever.
- **Fix:** a piece that extends the log clears the flag, like the other answers about the earlier tail.
- **Twin,** found by seed 2100015836: many fetches shared a low copy rate, and each got a piece every few seconds. Every gap passed for a pause, which restarts the measurement of the backlog.
  A witness's answer that a piece follows now counts as contact.
- **Tests:** `FetchThatFallsBehindAfterARecoveryBecomesACopy` and `FetchWithSecondsBetweenItsPiecesBecomesACopy`.
