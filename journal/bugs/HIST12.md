# HIST12: the copy to a returning node saturates its peer

- **Found by:** the history tester (a model).
- **Symptom:** about 9,000 of 72,000 requests failed as overloaded on links of 100 Mbit/s.
- **Cause:** `CopyPacer` never went below `min_copy_bytes_per_second`.
- **Fix:** the minimum halves, down to 1/1024, while the commit latency is ten budgets above its baseline. After 3 s at that
  rate the latency becomes the baseline, so that a copy ends under any load.
- **Twins:** the peer still sends its log to two witnesses and the learner. A link without that headroom is overloaded without
  any copy (MEMB24).
- **Cost:** a rejoin over a busy link takes longer. The start of the copy still stalled requests for about 1 s in the script.
- **Test:** `CopyPacerTest.RateFallsBelowTheMinimumWhileRequestsQueue`.
- **Failed attempt:** a floor of 1/256 left 4,922 and 8,349 errors.
- **Still open:** the script passed in 1 of 2 runs on a busy machine, and had 4,605 errors in the other. Suspected: the copy starts
  at the full minimum rate, and fills the link's queue before the first late commit. A slow start was not tried.
