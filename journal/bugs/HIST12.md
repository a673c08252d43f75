# HIST12 = RES51: the copy to a returning node saturates its peer

- **Found by:** the history tester (a model).
- **Symptom:** about 9,000 of 72,000 requests failed as overloaded on links of 100 Mbit/s.
- **Cause:** `CopyPacer` never went below `min_copy_bytes_per_second`.
- **Fix:** a sender starts at 512 KiB/s, and reaches the minimum in 0.3 s. The rate halves, down to 128 KiB/s, while every commit
  is ten budgets above its baseline. After 3 s near that rate it tolerates the latency, so that a copy ends under any load. One run of the script
  had no error, and a longest stall of 110 ms.
- **Twins:** the peer still sends its log to two witnesses and the learner. A link without that headroom is overloaded without
  any copy (MEMB24).
- **Cost:** each copy takes up to 0.3 s longer, and a rejoin over a busy link much longer.
- **Tests:** `CopyPacerTest.SenderStartsSlowlyAndReachesTheMinimumSoon` and `RateFallsBelowTheMinimumWhileRequestsQueue`.
- **Failed attempts:** without the slow start, floors of 1/256 and 1/1024 of the minimum left 4,605 to 8,349 errors. The second also caused OPS80.
  Counting the age of an unfinished commit as latency left errors in 1 of 3 returns.
  A first piece of 4 KiB instead of 128 KiB for each partition removes a burst of 1.5 MB, and was kept. But at 4,800 tx/s it left 3,648 to 5,940 errors in 3 of 6 returns,
  against 4,046 to 4,859 in 2 of 6. In those runs the link stayed full for all 7 s with at most 8 lost packets in 250 ms, and in the others it
  had 2 MB/s left. At 5,300 tx/s every return had errors.
- **After the first fix:** on a busy machine, the tester of this fix (a model) saw 1,495 to 3,758 errors in 5 of 15 returns, and none in 8 with a copy
  of 256 KiB/s. Suspected: with under a fifth of the link left beside the three logs, a queue that has formed does not drain.
- **Second attempt:** the copy and the learner's backlog follow the queue of the link itself, from 3 ms on ([transfer_windows.md](../transfer_windows.md)). The p99 during the copy fell from 48 to under 20 ms, and the test
  passed 5 of 5 runs. But that control took jitter for a queue ([CHK80](CHK80.md)). It was undone for copies.
- **Still open:** `test_requests_succeed_during_copy_on_slow_link` stays expected to fail. At the smallest window, the bursts of the requests on so full a link look like jitter. The next thing to try is to keep a higher tolerance only if it raises the delivered rate severalfold. At 5,400 tx/s the three logs
  alone fill the link, and no pacing helps.
