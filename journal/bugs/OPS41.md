# OPS41: an abandoned import makes another file omit rows

- **Found by:** the tester of the fixes to the operator's tools (a model).
- **Symptom:** a later file with the same first rows lost 999 of its rows.
- **Cause:** the first fix of OPS10 identified a file by its first 256 rows.
- **Fix:** only the same path with the same content continues by itself. Similar input needs `--resume` or `--restart`.
- **Cost:** a corrected file or a repeated pipe needs `--resume`.
- **Test:** `tests/transfer/test_repeated_import.py`, `test_changed_input_needs_a_choice`.
