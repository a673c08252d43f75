# TEST42: the test of hot rows fails at random

- **Found by:** runs of the test suite, and a reviewer (a model), for whom it failed in 1 of 8 runs on two cores.
- **Symptom:** `test_validation_of_hot_rows_through_several_gateways` fails with `the deadline passed ... after 2 attempts`.
- **Cause:** the test. Its 16 gateways and 128 sysbench threads shared the cluster's two cores and took 6.4 of their 12 CPU seconds.
  Commits waited for the nodes to get a core, not for retries as in DOC6. With a timeout of 2 s instead of 3 s, 3 of 3 runs failed,
  so the margin was below 1.5.
- **Fix:** the cluster keeps its two cores, and the clients use the other ones. The timeout, the clients and the duration are
  unchanged. The nodes now finish about twice as many transactions, and 4 of 4 runs passed with a timeout of 2 s.
  Release 0.3.0 still fails 3 of 3 runs.
- **Still open:** on a machine with only two cores, the test is as before, and can fail. On two cores that other work shared, it passed 4 of 4 runs
  at 3 runnable threads for each core of the host, and failed 5 of 5 at 4.5, after 2 to 6 attempts. The latency of its 128 closed-loop clients grows as the CPU share falls.
- **Rejected:** a timeout that follows the measured CPU share, and a skip on a busy host. Both would pass runs that the test now fails.
- **Failed attempt:** none in the product. The nodes' profile is flat: no function of tessdb takes more than 2.2%.
