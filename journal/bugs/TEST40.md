# TEST40: a worker that was busy suspects healthy peers

- **Found by:** repeated runs of the test suite on loaded cores.
- **Symptom:** `test_limit_does_not_depend_on_the_live_replicas` failed with 57P03. After a large `UPDATE`, the only live node
  suspected its witness and refused requests for a second. Samples of the socket showed that the witness's heartbeats had
  arrived and were unread. Beside large reads, busy nodes were also suspended as silent.
- **Cause:** `WorkerMonitor` missed its own pause in two ways.
  1. It detects a pause by a missed deadline. A refused connection, as to the killed peer, or a new view reset that deadline
     first, so the whole pause counted as silence of the other peers.
  2. A progress reply counts only within `descheduled_worker_timeout` of the last contact or computation, and it takes two
     replies to show a computation. After a pause beyond that timeout, the first reply was rejected, and no further query was
     sent. So of two workers that started long steps together, the one that finished first suspected the other.
- **Fix:** the pause is discounted before the deadline is reset, and also from the time of the last computation.
- **Cost:** a blocked worker whose control thread answers is suspected later by the length of the observer's own pauses, as a
  silent one already was.
- **Test:** the three tests of `WorkerPauseTest`, which fail without the fix. The real-process test is unchanged.
