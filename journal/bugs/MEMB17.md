# MEMB17: one rejecting link takes a running group offline, and its return never completes

- **Found by:** the membership tester (a model).
- **Symptom:** the return was started and cancelled 19 times a second.
- **Cause:** the proposer took its own refused connections for the end of the node, and the admission ignored refusals.
- **Fix:** a refusal shortens the wait before a seal only if no witness reaches the node, so another proposer has time to suspend
  the other end. A refusal counts as a broken link for an admission, also for a restarted process.
- **Cost:** none.
- **Test:** `OfflinePlannerTest.RefusalDoesNotSealAGroupWhoseReplicaAWitnessReaches` and
  `ReplicaDoesNotReturnWhileItRefusesALiveNode` failed before the fix.
