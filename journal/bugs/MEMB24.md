# MEMB24: a node does not return while its peer's link is saturated

- **Found by:** the core tester (a model).
- **Symptom:** after one pause, it stays suspended until the load ends.
- **Cause:** a required learner had to acknowledge within 90 ms, although the witnesses on the same link took up to 140 ms.
- **Fix:** its timeout also includes three times the delay of the ack set, up to `control_timeout`. After a pause of 300 ms, the
  node returns within about 1 s.
- **Cost:** on such a link, a learner that pauses before its admission delays commits for up to 400 ms longer.
- **Still open:** after a pause of 3 or 8 s the node stays suspended. It stays current through the witnesses, but the start of a
  partition's new stream never arrives in time. Suspected: it waits behind the windows of the other partitions, whose backlog never shrinks,
  because the learner gets the same share of the link as each witness.
- **Failed attempts,** which did not end that, alone or together with the earlier ones:
  - A partition doubles its commit latency while its link is saturated and its learner acknowledges.
  - A learner that has fetched all records waits up to 6.4 s for its stream before it fetches again.
  - The successor of an unacknowledged stream sends no backlog before its first acknowledgement.
- **Not tried:** one window and one throttle for all partitions of a worker.
- **Tests:** `WitnessLogScenarioTest.LearnerMayBeAsSlowAsTheWitnesses`. The script in `tests/known_issues` pauses for 3 s, and is expected to fail.
