# RES15 = RES52: an overload of the disks stops all writes for over 10 s

- **Found by:** the tester of the limits (a model).
- **Symptom:** with disks of 4 MB/s and 12 MB/s of offered rows, no write committed for 10 to 12 s at a time.
- **Cause:** writes were admitted at any rate until the durable epoch was 5 s old. The lag then kept growing while the disks worked
  through that backlog, and all groups refused writes until it was nearly done.
- **Fix:** the log thread measures its rate (`LogRateMeter`). If all disks of a group are slow, the leader announces the best one's
  closed epoch and backlog limit, and each worker of that group refuses writes while its later records exceed its share
  (`LogThrottle`). The first case now has a longest gap of 0.7 s and no error; it had 11.7 s and 16 errors.
- **Fix for disks below 2 MB/s:** the limit was never below `log_batch_bytes` (4 MiB). After a slow batch of 128 KiB or more, the limit
  and the batch size now fall to 256 KiB. A slow disk reports its watermark before it starts the next batch. Writes keep a quarter
  of the disks' rate while the backlog from before the first measurement shrinks. With disks of 1 MB/s and 8 MB/s offered, three
  runs had longest gaps of 1.1, 1.3 and 2.0 s, and no refusal for the durable epoch.
- **Failed attempt:** the lower limit alone left gaps of 2.0 to 4.1 s, and the durable epoch still became 5 s old.
- **Rejected without a build:**
  - A limit from the durable epoch throttles healthy groups, and cannot tell an overload from one stalled disk that is about to be
    excluded.
  - A limit from each node's own disk ties a group to its slowest disk, which then never lags enough to be excluded.
  - A rate limit that starts when the lag has grown comes too late for a tenfold overload.
- **Cost:** one addition for each log entry. In the first case 5,864 writes committed in 30 s, against 6,793 before, when the
  backlog in memory took the difference. The memory limit of `check_log_memory` is unchanged; it ends with each durable epoch.
- **Test:** `DiskOverloadScenarioTest`, with a gap of 9.1 s when the limit is not reported, and `LogThrottleTest`.
- **Fix for the first slow batch:** writes had no limit until it had ended, and after a slow batch below 128 KiB the limit was 4 MiB.
  The control thread now sees that its watermark waits behind the batch, and reports a limit from the highest rate of the disk's recent short writes,
  padding included. That rate also replaces the 4 MiB. With disks of 0.5 MB/s and 12 MB/s offered, the longest gap fell from 7.1 to 10.5 s to
  2.3 to 2.9 s; with 1 MB/s and 8 MB/s, from 1.2 to 2.0 s to 1.1 to 1.3 s (three runs each).
- **Its cost:** while all disks of a group stall, its writes wait once 4 MiB or more are unsynced, and no longer only after `max_durable_lag`.
  With syncs of 300 to 500 ms, the lower limit raised the longest latency from 0.12 to 0.37 s.
- **Limit:** a fast disk that suddenly becomes very slow looks like one that stalls, so it gets those 4 MiB, and has to write them before commits become durable again.
- **Its tests:** `test_commits_continue_on_overloaded_slow_disks` and `DiskOverloadScenarioTest.WritesAreLimitedBeforeTheFirstSlowBatchEnds`.
