# TEST41: repeated large reads fail on a slow machine

- **Found by:** repeated runs of the test suite on loaded cores: `test_repeated_query_beside_writes[aggregate]` failed in 2 of 2.
- **Symptom:** `SELECT count(*)` on a million rows failed with a backlog of large requests, a timeout or a failover, instead of
  the expected limit error.
- **Cause:** each attempt took about 300 ms, two thirds of it in `std::partial_sort`, with a cache miss for each comparison. On a
  slower core, a worker is then silent for more than `link_timeout`. The client resends all its reads through another node, and
  again when the worker answers. Reads have no identity, so every copy runs and causes further resends: up to 87 large attempts
  for 8 queries. TEST40 added false suspensions.
- **Fix:** the sort compares cached key prefixes, and selects before it sorts. The results are the same. Beside a process that
  takes 30% of each core, the test failed in 7 of 14 runs. With this fix and that of TEST40, it failed in 0 of 10, each with
  8 attempts.
- **Second fix:** a read that waits on an open connection to its current primary is no longer resent at `link_timeout`. The client first asks that primary for its catalog
  through another node, and resends only if the answer arrives while its own link is still silent. A busy worker answers neither.
  `FailoverTest.ReadIsForwardedOnlyIfItsPrimaryAnswersThroughAnotherNode` and `test41_*.py` show it.
- **Other options:** joining the copies at the home needs an identity in every read, because a forwarded one does not name its client.
  Joining equal requests by their age would make safety depend on clock rates.
- **Cost:** if only the client's link fails, its reads are forwarded one round trip later.
- **Remaining:** a read that began during the silence is forwarded, and sent once more when the link answers. After three times `link_timeout` the connection is replaced, and all are resent.
- **Test:** that test. Its writes must commit within the gateway's timeout, so it has the marker `timing` and runs on an idle machine.
  It passed 2 of 2 runs beside 8 busy loops on 4 cores, and failed when each node had 3% of a core: writes timed out, and no answer was wrong.
