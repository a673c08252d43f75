# ENG18: the reported failure is not that of the first failing operation

- **Found by:** the engine tester (a model).
- **Symptom:** the key error of operation 1 hid the failure of operation 0, and of two unique violations the later one
  was reported.
- **Cause:** routing reported key errors, and unique entries were checked in key order.
- **Fix:** a key error makes the execution dependent, so it is reported in order. The lowest violating operation is
  reported, across partitions too. An entry belongs to the last operation that assigned a unique key of its row, not to
  any later write.
- **Cost:** a key of a wrong type now takes a round trip, and uses up its ID.
- **Test:** `ControlFlowTest.FailurePrecedesTheKeyErrorOfALaterOperation`. The differential test now requires the exact
  operation of every failure (TEST34).
