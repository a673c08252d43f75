# CHK83: a stopped worker gets its healthy peer suspended, if that peer's link is late

- **Found by:** a tester of the round's fixes (a model). It is a regression of the fix of [OVL8](OVL8.md).
- **Symptom:** with 18 ms of delay on node 1 and a stopped worker thread on node 2, node 1 was suspended and later promoted. The group stalled for 0.62 s instead of 0.1 s.
- **Cause:** the planner keeps a node that answers and that only congested nodes suspect. But the control thread answers, whatever the workers do.
- **Fix:** the control thread already reads a worker's progress when a peer queries it. It now reports a worker that is stopped or makes no progress, and congestion does not
  excuse such a node. The same holds for a congested last replica, which a congested peer may then replace.
- **A second cause:** with only that, the tester's script still failed in one of two runs. Presumably the first query waits for a new connection, and so arrives after the
  ballot. The control thread now also reads all workers when a congested process reports it as silent. No deterministic test covers this part.
- **Not built:** letting the reporter infer the stall from the progress replies. A stopped worker gets no reply, which looks like congestion.
- **Cost:** one appended field of the node report. Processes of 0.5.0 neither set it nor report congestion, so the old order remains for a suspect of that version.
- **Tests:** `SlowMachineScenarioTest.*WorkerIsSuspendedInsteadOfItsCongestedPeer` and `CongestedLastReplicaTest.CongestedPeerReplacesItWhenItsWorkerStalls`.
