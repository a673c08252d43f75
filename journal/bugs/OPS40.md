# OPS40: an import omits rows that were deleted after a failed import

- **Found by:** the tester of the fixes to the operator's tools (a model).
- **Symptom:** after `DELETE FROM`, the repetition succeeded with 1 of 1,000 rows.
- **Cause:** the first fix of OPS10 trusted its records.
- **Fix:** a repetition scans the table, and needs the operator's choice if a recorded row is missing.
- **Limit:** an equal row from another source hides a deleted one.
- **Cost:** one scan for each repetition.
- **Test:** `tests/transfer/test_repeated_import.py`, `test_unchanged_file_continues_only_while_its_rows_are_stored`.
