# ENG73: with a scan, a stalled partition stalls all others

- **Found by:** the tester of the clients (a model).
- **Symptom:** during a pause of 300 ms in one group, reads in another waited 157 to 304 ms. The fix of HIST11 caused it.
- **Cause:** a scan held back all later results for up to 1 s, because the client could not open it again.
- **Fix:** the request names that time, at first 15 ms. The library returns the cursor only with the first page of each partition,
  and until then opens the scan again after an abort, with a longer time. That also covers a failover before the first page.
- **Not changed:** the scans of earlier libraries keep 1 s, because they would fail instead.
- **Cost:** `open_scan` takes the wait for the scan's epoch that the first read took before.
- **Test:** `ScanTest.DelaysResultsOnlyForTheTimeoutOfItsRequest` and `WaitingScanTest.ReopensAfterAnAbortAndExtendsThePartitionsThatWait`.
