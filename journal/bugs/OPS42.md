# OPS42: a corrected file is imported twice if its first lines have moved

- **Found by:** the tester of the fixes to the operator's tools (a model).
- **Symptom:** 998 duplicates after a bad line was split in two.
- **Cause:** the first fix of OPS10 needed every first row at or before its former line.
- **Fix:** input is similar if it has the same path, or three quarters of those rows in order. It then needs a choice, as in
  OPS41.
- **Cost:** none.
- **Test:** `tests/transfer/test_repeated_import.py`, `test_changed_input_needs_a_choice`.
