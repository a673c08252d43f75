# TEST19: a test requires the outage of DISK7

- **Found by:** the tester of the test suite (a model).
- **Symptom:** `tests/power/test_disk_faults.py` required a node of another group to refuse writes.
- **Fix:** `test_a_bad_disk_of_the_last_replica_stops_only_its_group` requires commits and durable epochs during the fault, and the return of
  the group after it.
- **Cost:** none.
