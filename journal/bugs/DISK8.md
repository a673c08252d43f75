# DISK8: after a power loss, the arbitrator and one rack wait for an operator

- **Found by:** the durability tester (a model).
- **Symptom:** no service until the other rack starts or is declared stopped. Nothing is lost, and `status` prints the command.
- **Status:** not fixed, because no fix keeps P1. The same holds for two related waits. A model checked these arguments against
  `quorum.cpp` and `cluster_facts.cpp`; no model checker was run for them.

Each argument names two runs in which the remaining processes receive the same messages for any length of time, so no timeout helps.
A and B are the racks.

| Wait | Run 1 | Run 2 | Why serving is wrong in run 2 |
|---|---|---|---|
| DISK8 | All processes lose power, and A and the arbitrator start | Only those lose power, and B is cut off | B has acknowledged commits above the durable epoch, and is a node of each group. A recovery discards them (P1) |
| WEAK22: one group, without the arbitrator | The arbitrator and node 2 are dead | Both are cut off from node 1 | They cannot tell that from the death of node 1, and must serve (P7). Node 1 would be a second side (P5) |
| WEAK23: the arbitrator stays down while B is absent | The arbitrator and B are dead | Both are cut off from A | They must serve, as after the death of A. So A must not (P5) |

If an earlier view had removed the arbitrator's vote, the last two would keep P5. But the serving side would then hold the only copy of
its commits, and its death would break P1 while a node of each group survives.

A sync before each acknowledgement would end DISK8, but the brief excludes it. Only outside evidence tells the runs apart: a drain, a
declaration, or the start of the missing processes.
