# RES60: concurrent range reads exceed a gateway's memory limit

- **Found by:** the tester of the SQL fixes (a model).
- **Symptom:** with a control group of 256 MiB, 60 sessions that each read 12 MB and fetched it 5 s later took 1,500 MiB, without any 53200.
- **Cause (suspected):** replies of the cluster arrive outside `check_free_memory` and have no reservation, and a session keeps its reply
  while its socket is full.
- **Status:** open; the remainder of RES6. No fix was attempted.
- **Test:** `test_unfetched_range_reads_stay_within_host_memory` in `tests/known_issues/test_gateway_faults.py`, expected to fail.
