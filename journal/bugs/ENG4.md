# ENG4: the key of a skipped `by_unique_key` operation is evaluated

- **Found by:** the engine tester (a model).
- **Symptom:** `kDivisionByZero` from an operation that `return_if` skips.
- **Cause:** the client evaluated the key for its hint, and reported the error.
- **Fix:** a key with an error gets no hint, and the execution reports the error if it reaches the operation. After a
  return, an unavailable lookup gives no hint either.
- **Twins:** ENG18.
- **Cost:** none.
- **Test:** `OperationsTest.SkippedUniqueKeyIsNotEvaluated`.
