# ENG5: `prepare` checks an index lookup against the types of the primary key

- **Found by:** the engine tester (a model).
- **Symptom:** a valid lookup was refused, with a type from beyond an array.
- **Cause:** `check_program` ignored the index of a range.
- **Fix:** it uses the index's types, and also checks the bounds.
- **Cost:** none.
- **Test:** `OperationsTest.PrepareChecksKeysAndBoundsAgainstTheIndex`.
