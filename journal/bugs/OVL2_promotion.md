# OVL2, in part: a promotion without progress never counts as too slow

- **Found by:** the overload tester (a model), by reading.
- **Symptom:** a promoted node whose requests or answers wait on a full link stays promoted, and no epoch becomes durable.
- **Cause:** only arriving records led to the prediction that takes a group offline.
- **Fix:** a promotion that has lasted 1 s, or half of `max_durable_lag`, and five rounds of requests reports that it is far behind. The rounds exempt a node that was merely paused.
- **Cost:** a group whose witnesses pause for over 1 s during a promotion goes offline and returns, instead of waiting.
- **Test:** `WitnessLogScenarioTest.OtherGroupsKeepWritingWhileAPromotedNodeGetsNoAnswer`.
