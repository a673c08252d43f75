# MEMB24: a node does not return while its peer's link is saturated

- **Found by:** the core tester (a model).
- **Symptom:** after one pause, it stays suspended until the load ends.
- **Causes and fixes:**

  | Cause | Fix |
  |---|---|
  | A learner had to acknowledge within 30 to 90 ms, although the witnesses on the same link took up to 140 ms | Both of its timeouts include three times the delay of the ack set, up to `control_timeout`. Uncommitted records do not count as its backlog |
  | Each record from a witness made the learner abandon its stream, and the primary sent each stream a window of 4 MiB | A learner's stream sends no backlog before its first acknowledgement. A current learner stops fetching for 1 s when the start of an abandoned stream arrives |
  | TCP gave the learner 0.24 MB/s, and each witness 5.8 MB/s, so its backlog grew | `CatchUpThrottle` limits the worker's commits to a third of their rate while the link has a queue and a learner stays behind. It gives up for 10 s if the learner has not gained within 2 s |
- **Result:** the node returns about 1 s after a pause of 300 ms, and 9 s after one of 3 or 8 s (one run each).
- **Failed attempts:** the first fix alone: 1 return in 3 runs. The first two, and a limit that required the learner to have half of the commit rate already: no return after 3 or 8 s.
  Doubling the commit latency instead: the same.
- **Cost:** on such a link, commits have a third of their rate until the node has returned. A learner that pauses before its admission delays them for up to 400 ms longer.
- **Tests:** `test_paused_node_returns_over_a_saturated_link`, `CatchUpThrottleTest` and `WitnessLogScenarioTest.LearnerMayBeAsSlowAsTheWitnesses`.
