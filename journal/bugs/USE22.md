# USE22: a large CSV COPY with CR line endings fails (open)

- **Found by:** a tester (a model) saw it once, and the script repeats it.
- **Symptom:** an input of 42 MiB, whose records end with CR and have a quoted newline, fails with 54000 as one record. The same input with LF loads.
- **Cause:** not traced.
- **Test:** `tests/reproductions/applications/use22_large_copy_with_cr_endings_fails.py`, which is expected to fail.
