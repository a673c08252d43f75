# SRE1: an import changes the values of `COPY TO`

- **Found by:** a model that adapted operators' public reports.
- **Symptom:** `' s3cret'` became `'s3cret'` and `' '` became null, with exit code 0.
- **Cause:** the import removed the spaces around each unquoted field, and COPY does not quote them.
- **Fix and twins:** [spaces](../csv_values.md#spaces).
- **Cost:** a file with a clean header and a padded text keeps those spaces, with a note.
- **Test:** `test_import_reads_the_output_of_copy`.
