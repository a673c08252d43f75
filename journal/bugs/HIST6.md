# HIST6: a client that reaches a cut-off node ignores a node that was added later

- **Found by:** the history tester (a model).
- **Symptom:** it failed for 15 s although it could reach a serving node and the arbitrator.
- **Cause:** it asked the arbitrator only if every link had failed, and the first view replaced its seed nodes.
- **Fix:** it asks whenever it is unavailable, and keeps seed nodes that the view lacks until a node serves.
- **Cost:** one connection to the arbitrator during an outage.
- **Test:** `FailoverTest.AsksTheArbitratorIfNoKnownNodeServes`. The seed nodes have no test.
