# HIST14: a client forwards only through the two nodes to which it subscribes

- **Found by:** the history tester (a model).
- **Symptom:** clients that reached the workers of only one of six nodes timed out.
- **Cause:** forwarders were taken from the subscriptions.
- **Fix:** if none of those is reachable, the client probes all live nodes and uses one that answers.
- **Cost:** none without a fault.
- **Test:** `FailoverTest.ForwardsThroughANodeToWhichItDoesNotSubscribe`.
