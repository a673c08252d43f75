# TEST1: any dropped witness record excuses every failure of the survival check

- **Found by:** the tester of the test suite (a model).
- **Symptom:** DISK6, MEMB5 and MEMB18 passed the simulator.
- **Cause:** the monitor trusted the product's overflow flag, and the check then skipped all groups.
- **Fix:** the flag counts only if the monitor has itself seen that witness receive `min_witness_log_bytes` for the group. The
  peers of the other survivors still crash, and a failure is excused only if every survivor that does not serve has such an
  overflow. An overflow counts only when no running member of that witness's set still has the records.
- **Remainder:** the monitor does not compute which records each replica needs. With two absent replicas, the overflow for the earlier one also excuses the later one.
- **Cost:** none.
- **Test:** seeds 1 to 1,000 pass. The strict check was not run against the former witness.
