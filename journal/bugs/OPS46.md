# OPS46: overlapping imports of equal files omit rows

- **Found by:** the tester of the fixes to the operator's tools (a model).
- **Symptom:** 13 successful imports stored 8 rows.
- **Cause:** the first fix of OPS10 took a running import for a failed one.
- **Fix:** an import waits until a similar one has ended or stalled for 2 s, and never continues that of another path by
  itself.
- **Cost:** 2 s for such an import. If the other one stalls that long, this one is refused.
- **Test:** `tests/transfer/test_repeated_import.py`, `test_overlapping_imports_of_equal_files_omit_no_row`.
