# ENG60: an optimistic statement succeeds although it causes a duplicate

- **Found by:** the tester of the engine fixes (a model).
- **Symptom:** during a swap, `execute` returned success for its own duplicate.
- **Cause:** the fix of ENG2 repeated the dry run without any unique check if a buffered write had the first duplicate.
- **Fix:** only a statement that cannot assign a unique key is repeated. Any other one also depends on the buffered changes of
  unique keys before its other dependencies, or a buffered insert would lack the erasure that frees its value.
- **Remaining:** such an assignment still fails for a buffered write's duplicate, as in 0.3.0, so ENG2 remains for it.
- **Test:** `OptimisticTest.ReadsAndWritesRowsDuringASwapOfUniqueValues` and `StatementSeesTheErasureThatFreesABufferedUniqueValue`.
- **Still open,** a regression of bec274c that a tester (a model) found: with the rows (0, 10) and (1, 11), an optimistic transaction sets the unique column of row 0 to 99,
  of row 1 to 10, and of row 0 to 10. The third `execute` succeeds, and the commit fails with `kDuplicateKey` for the second. Nothing wrong is stored, and SQL is not affected.
  By the code, row 0 equals its stored image, so it has no index change. It has no test, and no fix was attempted.
