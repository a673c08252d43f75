# ENG60: an optimistic statement succeeds although it causes a duplicate

- **Found by:** the tester of the engine fixes (a model).
- **Symptom:** during a swap, `execute` returned success for its own duplicate.
- **Cause:** the fix of ENG2 repeated the dry run without any unique check if a buffered write had the first duplicate.
- **Fix:** only a statement that cannot assign a unique key is repeated. Any other one also depends on the buffered changes of
  unique keys before its other dependencies, or a buffered insert would lack the erasure that frees its value.
- **Remaining:** such an assignment still fails for a buffered write's duplicate, as in 0.3.0, so ENG2 remains for it.
- **Test:** `OptimisticTest.ReadsAndWritesRowsDuringASwapOfUniqueValues` and `StatementSeesTheErasureThatFreesABufferedUniqueValue`.
