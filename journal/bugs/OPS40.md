# OPS40: an import omits rows that were deleted after a failed import

- **Found by:** the tester of the fixes to the operator's tools (a model).
- **Symptom:** after `DELETE FROM`, the repetition succeeded with 1 of 1,000 rows.
- **Cause:** the first fix of OPS10 trusted its records.
- **Fix:** a repetition scans the table, and needs the operator's choice if a recorded row is missing.
- **Remainder, fixed:** an equal row from another source hid a deleted one. The import now evaluates the default of the generated
  key itself, and also records the hash of each row with that key. Letting the transaction record the keys was not built: it
  needs the result of every insert in the partition of the record, and no expression turns them into bytes.
- **Limit:** records of 0.5.0, and a key whose default is the time or has several generated values, are matched without the key.
- **Cost:** one scan for each repetition, and 16 instead of 8 bytes for each row of an unfinished import. On three busy cores,
  1.5 million rows took 3.8 and 3.2 s instead of 3.5 and 2.5 with a hidden key, and 4.6 and 3.9 s instead of 5.4 and 4.6 with a `bigserial`.
- **Test:** `tests/transfer/test_repeated_import.py`, `test_unchanged_file_continues_only_while_its_rows_are_stored` and
  `test_equal_rows_of_other_writers_do_not_count_as_imported`.
