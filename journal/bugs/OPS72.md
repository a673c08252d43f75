# OPS72: a stalled import goes on after another has finished its run

- **Found by:** the tester of the fixes to the operator's tools (a model).
- **Symptom:** both succeeded, and most rows had two copies.
- **Cause:** the successful import deleted the batch IDs, which were the only fence.
- **Fix:** each batch after the head aborts unless a record of the head still exists.
- **Cost:** each batch with generated keys reads one more row. Throughput was not benchmarked.
- **Test:** `test_stalled_import_fails_after_another_has_finished_its_run`. It fails without the fix.
