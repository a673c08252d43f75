# OPS60: a failed first `cluster start` keeps its options

- **Found by:** the tester of the fixes (a model).
- **Symptom:** after a start has failed on a used `--base-port`, a start without that option uses the same port.
- **Cause:** eacac8e keeps the file of an interrupted first start, also if no process uses it.
- **Fix:** the next start writes a new file, unless a process runs or a data directory has a view.
- **Failed attempt:** recording the failure in `init_pending`; see OPS100.
- **Twins:** after an interrupted start, other options rewrote the file under the running processes. They are now refused.
- **Cost:** none.
- **Test:** `test_start_can_be_repeated_after_a_port_conflict` and `test_repeated_first_start_keeps_the_topology`. Both fail
  without the fix.
