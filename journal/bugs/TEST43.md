# TEST43: resent large reads multiply until other clients time out

- **Found by:** repeated runs of the test suite on loaded cores. `test_large_requests_beside_charging[LongReadsInAllPartitions]`
  took 22, 61 and 114 s, and failed in the last run with 9,854 errors of `charging`.
- **Cause:** as in TEST41. The reads keep workers silent for longer than `link_timeout`, so the client resends them at each change of
  the route. Every copy runs, and prolongs the silence. The same test with writes is stable, because a resent write joins its transaction.
- **Fix:** a read above 64 KiB is not resent while it waits on an open connection to its current primary. Beside a process that
  takes 30% of each core, the test took 99 s and had 12,879 errors. Now 5 of 5 runs take 19 to 22 s, without an error.
- **Cost:** if only the client's link fails, such a read is forwarded after three times `link_timeout`, when the connection is replaced.
- **Still open:** a read on a link that has never answered is resent as before. [TEST41](TEST41.md) covers smaller requests.
- **Test:** `LargeReadFailoverTest.IsNotResentWhileItsWorkerIsBusyForASecond`, which fails without the fix. The real-process test is unchanged.
