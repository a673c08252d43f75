# ENG2: an optimistic transaction that swaps unique values cannot read the swapped rows

- **Found by:** the engine tester (a model).
- **Symptom:** reads between and after the two writes failed with `kDuplicateKey`.
- **Cause:** each read is a dry run of some buffered writes, which checked unique keys at its end.
- **Fix:** a flag lets a dry run omit that check. A read sets it. A write is repeated with it if the duplicate is that
  of a buffered statement. The commit and the gateway are unchanged.
- **Twin:** a statement that can itself assign a unique key still failed. It is now repeated with a mark on the buffered
  operations, so that only its own duplicates count. Test: `OptimisticTest.InsertsDuringASwapOfUniqueValues`.
- **Cost:** one flag in the client protocol, and a second round trip for a write during a swap.
- **Test:** `OptimisticTest.ReadsAndWritesRowsDuringASwapOfUniqueValues`.
