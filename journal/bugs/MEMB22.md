# MEMB22: a broken worker link between two groups is never detected

- **Found by:** the core tester (a model).
- **Symptom:** one prepare stayed unresolved, so no epoch became durable and all writes stopped.
- **Cause:** workers watched only their ack sets, and the control threads used other ports and small packets.
- **Fix:** an unanswered status request starts `LinkProber`, which sends 9 KiB every 100 ms. After 3 s without an answer,
  it reports that node as unreachable. It keeps probing, and the suspended end is not admitted before a
  reply.
- **Cost:** none without a fault. A link on which one transfer takes over 3 s counts as broken.
- **Test:** `ScenarioTest.OneEndOfABrokenWorkerLinkBetweenGroupsIsSuspended` failed before the fix.
- **Still open:** on real processes, the suspension came about 5 s after the fault, so all groups can refuse writes for a short time. The
  cause of that delay is unknown. The reproduction passed in 5 of 6 runs, and failed once on a busy host.
