# TEST31, TEST32: fault tests depend on chance and on the machine's speed

- **Found by:** the tester of the test suite (a model).
- **Symptom:** read: the power tests had no seed. Tests that interrupt a copy miss a fast one, and a loop of signals that
  loses its core does not stop a group at one instant.
- **Fix:** `TESSDB_FAULT_SEED` also seeds the power tests. `max_copy_bytes_per_second` bounds those copies. The harness sends
  signals at real-time priority.
- **Not built:** one signal to a process group. A parent cannot change the group of a running child, and the tests choose their
  subsets late.
- **Cost:** the test of a new group's first copy takes about 35 s.
