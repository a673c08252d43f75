# OVL8: slow links of one group get healthy nodes of other groups suspended

- **Found by:** the overload tester (a model).
- **Symptom:** with 5 Mbit/s on one group's links, its witnesses were suspended 5 to 12 times in 30 s. With one slow link, the healthy peer was suspended. Two slow replicas
  were promoted in turn, which is a part of OVL2.
- **Cause:** a full queue drops packets, so every peer is silent to that node for a moment. The planner believed it, and preferred the suspect that had a live peer.
- **Fix:** a node reports its own congestion within one round trip, and the planner weighs suspicions by it. [slow_machine_blame.md](../slow_machine_blame.md) has the options.
- **Cost:** a link that breaks at a congested last replica is repaired after 2.4 s instead of 0.4 s. The first version also kept a node whose worker had stopped ([CHK83](CHK83.md)).
- **Tests:** `SlowMachineScenarioTest.CongestedLastReplicaGetsNoWitnessSuspended` and `CongestedReplicasAreNotPromotedInTurn`, and `src/cluster/membership/slow_machine_test.cpp`.
