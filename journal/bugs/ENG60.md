# ENG60: an optimistic statement succeeds although it causes a duplicate

- **Found by:** the tester of the engine fixes (a model).
- **Symptom:** during a swap, `execute` returned success for its own duplicate.
- **Cause:** the fix of ENG2 repeated the dry run without any unique check if a buffered write had the first duplicate.
- **Fix:** only a statement that cannot assign a unique key is repeated. Any other one also depends on the buffered changes of
  unique keys before its other dependencies, or a buffered insert would lack the erasure that frees its value.
- **Regression** of bec274c, which a tester (a model) found: with the rows (0, 10) and (1, 11), an optimistic transaction sets the unique column of row 0 to 99,
  of row 1 to 10, and of row 0 to 10. The third `execute` succeeded, and the commit failed for the second. Row 0 equalled its stored image, so it had no index change.
- **Its fix:** the engine [reports the last write that changed the key](../interactive_transactions.md#duplicates).
- **Tests:** `DuplicateTest`, which fails with 0.4.0, `OptimisticTest.ReadsAndWritesRowsDuringASwapOfUniqueValues` and
  `StatementSeesTheErasureThatFreesABufferedUniqueValue`.
