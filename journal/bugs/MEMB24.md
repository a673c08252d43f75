# MEMB24: a node does not return while its peer's link is saturated

- **Found by:** the core tester (a model).
- **Symptom:** after one pause, it stays suspended until the load ends.
- **Cause:** a required learner had to acknowledge within 90 ms, although the witnesses on the same link took up to 140 ms.
- **Fix:** its timeout also includes three times the delay of the ack set, up to `control_timeout`. That removes one cause: the node
  returned in 1 of 3 runs of the script.
- **Cost:** on such a link, a learner that pauses before its admission delays commits for up to 400 ms longer.
- **Still open:** in the other two it was never required. After a pause of 3 s it stays current through the witnesses, but the start of a
  partition's new stream never arrives in time. Suspected: it waits behind the windows of the other partitions, whose backlog never shrinks,
  because the learner gets the same share of the link as each witness.
- **Attempts,** added in this order. With them the node returned in 6 of 6 runs after 300 ms, but never after 3 or 8 s. They were left out,
  because those runs do not show which of them helps:
  - A partition doubles its commit latency while its link is saturated and its learner acknowledges.
  - A learner that has fetched all records waits up to 6.4 s for its stream before it fetches again.
  - The successor of an unacknowledged stream sends no backlog before its first acknowledgement.
- **Not tried:** one window and one throttle for all partitions of a worker.
- **Tests:** `WitnessLogScenarioTest.LearnerMayBeAsSlowAsTheWitnesses`. The script in `tests/known_issues` is expected to fail.
