# RES60: concurrent range reads exceed a gateway's memory limit

- **Found by:** the tester of the SQL fixes (a model).
- **Symptom:** with a control group of 256 MiB, 60 sessions that each read 12 MB and fetched it 5 s later took 1,500 MiB, without any 53200.
- **Cause:** replies of the cluster arrived outside `check_free_memory` and had no reservation, and a session keeps its reply
  while its socket is full.
- **Fix:** a request whose reply can exceed 1 MiB first reserves twice its largest size, and waits in arrival order if that is not
  free (`reply_reservation.h`). One such request at a time runs regardless, because most replies are small. A read or dry run
  whose reply does not fit fails with 53200 before it is copied.
- **Twins:** a commit cannot fail after its reply, so one that returns rows has a dry run first unless its whole reservation is free.
  A scan counts a page of each
  partition. A refused reply enlarges a receive buffer for up to 4 s, so above 85% the next large request waits that long.
- **Cost:** two atomic operations for such a request. A gateway runs one range or prefix read at a time for each 36 MiB that are free.
- **Test:** `test_small_reads_continue_beside_unfetched_results` in `tests/gateway/test_session_memory.py`. Without the fix, its
  gateway takes 345 and 584 MiB of 256. The original test is beside it; on a busy host it also passes without the fix, because the
  nodes refuse its concurrent reads.
