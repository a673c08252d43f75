# OVL4: an overload of batch reads fails the small calls of other clients

- **Found by:** the overload tester (a model).
- **Symptom:** under 4,000 reads a second of 200 rows of 2 KB, few or none completed, and 66 to 97% of another client's single-row calls failed.
- **Cause:** admission counted steps, so their votes filled the reply queues, which refused all requests. Aborted attempts released their permits at once.
- **Fix:** bulk traffic has its own windows, in bytes, and its replies refuse no normal request. See [flow_control.md](../flow_control.md). [OVL5](OVL5.md) stopped the repetition of steps that had succeeded.
- **Cost:** one moving mean for each answer and each local request.
- **Tests:** `FlowControlTest.Bulk*` and `StepsOfExpiredTransactionsKeepCountingUntilTheirWorkerAnswers`.
