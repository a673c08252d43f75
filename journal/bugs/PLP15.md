# PLP15: a regular expression blocks its thread

- **Found by:** the tester of SQL functions (a model).
- **Symptom:** one `regexp_replace` stopped all sessions of a thread for 10 s, despite `statement_timeout`.
- **Cause:** the backtracking limit applied to each match, and nothing yielded.
- **Fix:** the matcher of [PLP14](PLP14.md) does not backtrack except for back references, and yields every 20,000
  steps. The evaluator also yields by the bytes that it has processed, not only every 2,048 rows (PLP36).
- **Cost:** one reading of the clock for each 4 KiB of operands.
- **Test:** `test_a_slow_expression_obeys_the_timeout`.
