# API5: a loop commits without its last iterations

- **Found by:** the tester of the library (a model).
- **Symptom:** a `for_each_row` over 40,000 accounts committed, and debited 32,766, if the program also had a read with `expect_result`.
- **Cause:** the builder stopped unrolling above 32,768 operations, because such a program "is refused anyway". Each validation raises that limit by one.
- **Fix:** it stops only above the limit that no validation can raise. A shorter program is whole, and the compiler accepts or refuses it.
- **Twins:** the other limits of `limits.h`, the row and value indexes of results, lists, and the operations that a return skips (also in a merged
  optimistic transaction) were read. Each fails with an error.
- **Not fixed:** the library builds the program, so an application needs the new library.
- **Cost:** a loop with an absurd bound builds 163,840 operations instead of 32,768 before it is refused.
- **Test:** `ControlFlowTest.LoopBesideValidationsRunsEveryIterationOrIsRefused`.
