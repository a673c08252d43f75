# OPS81: a repeated import is taken for an unrelated one

- **Found by:** the tester of the operator's tools (a model).
- **Symptom:** after a failed import of 999 rows, the corrected input succeeded and left 1,999 rows. It had a wide ignored
  column, or another name and column order.
- **Cause:** only the first chunk of the input was compared with the head of the failed import, and the hash of a row followed
  the file's column order.
- **Fix:** the import reads as many chunks as the heads span, and converts fields in the order of the table's columns.
- **Cost:** with an unfinished import in the table, a pipe is loaded only once that many lines have arrived.
- **Test:** `test_repeated_pipe_is_recognized`. Both cases fail without the fix. `test_resume_refuses_other_columns` now
  expects reordered columns to be resumed.
