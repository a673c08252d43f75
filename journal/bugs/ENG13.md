# ENG13: a skipped operation checks `expect_result` and evaluates its own `only_if`

- **Found by:** the engine tester (a model).
- **Symptom:** `kConflict` and `kDivisionByZero` from operations that `when` skips.
- **Cause:** the result was compared regardless of the guard, and `&&` evaluates its right operand after a null.
- **Fix:** a false guard skips the comparison, and guards are joined with `if_else`.
- **Cost:** none.
- **Test:** `ControlFlowTest.SkippedOperationEvaluatesNeitherItsGuardNorItsExpectedResult`.
