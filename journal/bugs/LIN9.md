# LIN9: a client beside only the arbitrator is not refused in a split

- **Found by:** the consistency tester (a model).
- **Symptom:** an open write ends at its timeout of 10 s instead of within 3 s.
- **Cause:** a client counted as cut off only if a data node reported that it does not serve. The arbitrator's notification did not say whether it has a quorum.
- **Fix:** it says so now, and a client asks it after 500 ms without a serving node. That does not apply if the hosts of all nodes refuse connections, because their restart settles the write.
- **Cost:** a client cannot tell such a split from a pause or a power loss of all data nodes. There too, open writes now end as outcome unknown within 3 s if the arbitrator runs, and so do reads. See [CHK32](CHK32.md).
- **Test:** `ScenarioTest.OpenWriteEndsOnASideThatHasOnlyTheArbitrator`.
