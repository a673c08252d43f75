# MEMB22: a broken worker link between two groups is never detected

- **Found by:** the core tester (a model).
- **Symptom:** one prepare stayed unresolved, so no epoch became durable and all writes stopped.
- **Cause:** workers watched only their ack sets, and the control threads used other ports and small packets.
- **Fix:** an unanswered status request starts `LinkProber`, which sends 9 KiB every 100 ms. After 3 s without an answer,
  it reports that node as unreachable. It keeps probing, and the suspended end is not admitted before a
  reply.
- **Cost:** none without a fault. A link on which one transfer takes over 3 s counts as broken.
- **Test:** `ScenarioTest.OneEndOfABrokenWorkerLinkBetweenGroupsIsSuspended` failed before the fix.
- **A late suspension:** on a busy host it came after about 5 s, when all groups already refused writes. Two queries that a late
  control thread answered together showed one iteration count, which restarted the timeout. Such a reply now discounts one probe.
  That needs a link on which these replies arrive, so it may not explain the observed delay, which did not repeat.
  On real processes the suspension came after 3.6 s, and after 3.7 s for large packets. `LateControlThreadsDoNotHideABrokenWorkerLink` tests it.
