# EXT5: a node ID with a leading zero is octal

- **Found by:** the tester of the platform interfaces (a model).
- **Symptom:** `drain --node 010` stopped node 8.
- **Cause:** CLI11 converts integers with base 0.
- **Fix:** one transformation makes every integer option decimal.
- **Twins:** empty, negative and hexadecimal values are refused.
- **Cost:** none.
- **Test:** `tests/integration/test_destructive_commands.py`, `test_integer_options_are_decimal`. It fails with 0.3.0.
