# ENG10: callbacks are lost while the client is destroyed

- **Found by:** the engine tester (a model).
- **Symptom:** 1 of 3 callbacks ran.
- **Cause:** calls that the callbacks of cancelled calls started were dropped.
- **Fix:** the cancellation runs 16 rounds. The limit ends a callback that always repeats its call.
- **Cost:** none.
- **Test:** `FailoverTest.CancellationCompletesCallsThatCallbacksStart`.
