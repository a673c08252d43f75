# RES81: the limit on results applies to all partitions together (partly fixed)

- **Found by:** the tester of the clients (a model).
- **Symptom:** a read of 30 MB from 24 partitions, and an update of 50,000 unique values, failed with the limit of 18 MiB. 0.3.0 stated it for one partition.
- **Cause:** all results form one reply, so the limit applied to their sum. A dependent write also counts what it fetches, at about 190 bytes
  for each row of a range and as much for each changed unique value.
- **Fix:** a read or dry run by keys and prefixes may get 32 MiB from the partitions other than its home. Its four copies then fill the 128 MiB that a node
  reserves for a worker's large request. A gateway first asks with the old limit, and repeats the request if it can reserve memory for the larger reply.
- **Tried in vain:** a limit of 80 MiB, taken from the free memory of the rows. Four clients that read 40 MB each made a node grow by 288 MiB,
  where `test_large_requests.py` allows 256.
- **Regression:** the gateway also repeated reads above 32 MiB, and a tester (a model) measured a growth of up to 270 MiB in that test.
  The home now counts the results that it discards, and its error asks for no repetition if they are too large anyway.
- **Second fix:** a SQL write beyond the limit runs in [slices](../sliced_transactions.md), whose results have no such limit.
- **Remaining:** larger reads, and ranges and the library's writes above 18 MiB. 24 partitions of 18 MiB exceed a frame, a log record and a node's reserve.
  They need results that stream from the participants to the client, and that a write retains there.
- **Cost:** a gateway sends such a read twice.
- **Tests:** `test_results_below_the_limit_in_each_partition`, and its twin for writes fail without the fixes.
  `test_range_results_below_the_limit_in_each_partition` is expected to fail.
