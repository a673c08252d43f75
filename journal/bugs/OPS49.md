# OPS49: repeating an import whose output failed duplicates its rows

- **Found by:** the tester of the fixes to the operator's tools (a model).
- **Symptom:** with standard output on `/dev/full`, the import failed, and its repetition added every row
  again.
- **Cause:** the records were deleted before the summary was written.
- **Fix:** the summary is flushed first, and the records stay if that fails.
- **Cost:** none.
- **Test:** `test_import_that_cannot_print_its_summary_is_repeatable`. It fails without the fix.
