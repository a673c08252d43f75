# USE22: a large CSV COPY with CR line endings fails

- **Found by:** a tester (a model) saw it once, and the script repeats it.
- **Symptom:** an input of 42 MiB, whose records end with CR and have a quoted newline, fails with 54000 as one record. The same input with LF loads.
- **Cause:** before the first record was parsed, any newline in the buffer made the reader look for newlines as record ends.
- **Fix:** it looks for carriage returns if no newline is outside quotes.
- **Cost:** none.
- **Tests:** `test_large_copy_with_carriage_returns_and_quoted_newlines`, `use22_*.py`.
