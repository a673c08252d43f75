# RES14, TEST15, TEST27: large updates through an index take a node past its share

- **Found by:** the limits tester (a model).
- **Symptom:** the peak resident size exceeds a share of 512 MiB.
- **Cause:** a large write frees several copies of its data, and jemalloc kept them for a second. [RES40](RES40.md) has the other causes.
- **Fix:** a thread compares the resident size with the share. Within 64 MiB of it, plus 128 MiB for each worker,
  the allocator returns freed memory at once.
- **Twins:** it applies to the memory of every request. So the peaks that the tests with a small share assert (TEST27) no longer
  include a second of freed memory. Their limits are unchanged.
- **Cost:** one more thread, and page faults for large buffers on a node near its share.
- **Replaced attempt:** a check each second needed so much headroom that a small share never kept freed memory.
- **Test:** the case `update_through_index` of `test_large_statements.py`, which expects no failure any more. The case `large_request`
  of `test_large_requests.py` is back too (TEST15).
