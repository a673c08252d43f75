# ADM27: a scan filter does not undo a doubled apostrophe

- **Found by:** a tester (a model) saw it once, and the script repeats it.
- **Symptom:** `scan --where "name='O''Brien'"` exits with code 0 and omits the row of O'Brien.
- **Cause:** `parse_filter` removed only the outer quotes.
- **Fix:** within them, two apostrophes stand for one. A single one still stands for itself. `table create-index --where` shares the parser.
- **Cost:** a quoted filter for a text that really has two apostrophes needs four, or no quotes.
- **Tests:** `test_quoted_filter_value_has_doubled_apostrophes`, `adm27_*.py`.
