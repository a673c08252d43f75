# ENG71: a scan whose reader takes pages ends as idle

- **Found by:** the tester of the clients (a model).
- **Symptom:** with 24 partitions and a page every 3.6 s, a scan failed after 18,432 of 150,000 rows.
- **Cause:** each partition measured its own idle time, while its page waited behind those of all others.
- **Fix:** a client that takes a page tells the waiting partitions. Each accepts that once for each partition between two of its pages.
- **Not changed:** earlier libraries, and the eviction at `max_scan_count`, which no client may prevent (RES7).
- **Cost:** at most four messages a second for each waiting partition.
- **Test:** `ScanTest.PagesOfOtherPartitionsExtendAScanOnlySoOften` and `WaitingScanTest.ReopensAfterAnAbortAndExtendsThePartitionsThatWait`.
