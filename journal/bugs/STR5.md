# STR5: copies of witness logs saturate links

- **Found by:** the tester of slow faults (a model).
- **Symptom:** a node of a failed rack returned over links of 1 Gbit/s, and the median of all requests rose from 1 to about 60 ms for 5 s.
- **Cause:** its group became the witness of all others. The arbitrator and the primaries answered every request for a piece at once, outside the copy rate.
- **Fix:** `PieceScheduler` [paces the pieces](../slow_machines.md#transfers-of-witness-logs) that no commit, promotion or recovery waits for.
- **Failed attempts:** pacing only the witnesses changed nothing (5.1 s at 77 ms), because a new witness asks the primary when a reply is late. The first version also paced
  the fetches of a cluster recovery, whose fenced workers sent no receipts.
- **Tests:** `TransfersOfWitnessLogsDoNotQueueOnTheLinkOfTheArbitrator` and `PrimariesDoNotFillTheLinksOfNewWitnesses` in `SlowMachineScenarioTest`.
