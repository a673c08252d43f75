# RES50: light loss on a shared switch keeps a replica out

- **Found by:** the tester of the fixes (a model). The fix of RES16 made it likely.
- **Symptom:** with 0.4% loss between all servers, three of four nodes blamed their links, and one stayed suspended. If both
  replicas had the diagnosis, a pause was detected only after 420 ms.
- **Cause:** paths to diagnosed peers were no evidence, so the last node counted as healthy. The planner ignored the `silent`
  suspicions of both replicas.
- **Fix:** those paths count if every sampled path has losses. The planner accepts the suspicion if both replicas lose packets.
- **Cost:** with fewer than three healthy peers, the peers of a lossy node keep sampling too.
- **Test:** `LossDetectorTest.PathsToDiagnosedPeersCountOnlyIfNoPathIsLossless`, which fails without the fix, and
  `ViewPlannerTest.SuspendsASilentPeerIfBothReplicasLosePackets`.
