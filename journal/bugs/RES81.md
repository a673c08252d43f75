# RES81: the documents stated the limit on results for one partition (open)

- **Found by:** the tester of the clients (a model).
- **Symptom:** a read of 30 MB from 24 partitions, and an update of 50,000 unique values, failed with the limit of 18 MiB.
- **Cause:** the documents were wrong, also in 0.3.0. All results form one reply, so the limit has always applied to their sum. A
  dependent write also counts what it fetches, at about 190 bytes for each row of a range and as much for each changed unique value.
- **Status:** `docs/limits.md` and `docs/sql.md` now give these figures. That is no fix: 0.3.0 stated a higher limit, and the product is
  unchanged. Meeting it needs a reply of several frames and a memory reservation for them, which has not been attempted.
- **Test:** the cases `excessive_range_result` and `excessive_key_result` of `test_large_requests.py` assert the actual limit.
  `test_results_below_the_limit_in_each_partition` is expected to fail.
