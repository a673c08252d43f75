# OPS89: a line `sep=` makes an import take all memory

- **Found by:** the CSV fuzzer.
- **Symptom:** a file of 10 bytes exceeded 2 GB.
- **Cause:** the line end became the delimiter, so the end of the text began another field forever.
- **Fix:** such a line declares nothing. `--delimiter` accepts no line end.
- **Cost:** none.
- **Test:** `CsvTest.SkipsTitlesAndAQuotedDelimiterLine`.
