# OVL3 = KB32: an import saturates slow links, and nodes are suspended

- **Found by:** the overload tester (a model).
- **Symptom:** one import over links of 40 Mbit/s caused 27 to 57 view changes in 30 s, and 5 to 46% of another client's calls failed.
- **Causes:** the loader kept a queue of 100 ms and at least 512 KiB, so a link that holds 20 ms dropped heartbeats. Its sample was a read, which the client confirms with the backup itself, so it did not
  wait for the replication stream. After each suspension, the learner's backlog filled the link without any pacing.
- **Fix:** `LinkWindow` paces the batches by probes of the control threads, and `LearnerLink` paces backlogs. [transfer_windows.md](../transfer_windows.md) has the design, the failed attempts and the cost.
- **Twin:** a replica repeated its request for a piece of a seal every 50 ms, and received each piece two or three times over a slow link. It now waits twice the last delay, and doubles that wait.
- **Tests:** `LinkWindowTest`, `BacklogOfALearnerDoesNotDelayCommitsOnASlowLink` and `ReplicaRarelyRepeatsItsRequestToASlowSealHolder`.
