# ENG75: an optimistic statement gets a false duplicate after a completed swap

- **Found by:** the tester of the clients (a model).
- **Symptom:** an insert into one table failed with `kDuplicateKey` for the buffered swap of another.
- **Cause:** it depended on only the first statement of the swap, and evaluated that with its unique checks.
- **Fix and cost:** those of the twin of ENG2.
- **Test:** `OptimisticTest.InsertsAfterASwapOfWhichItDependsOnOnlyOneHalf`.
