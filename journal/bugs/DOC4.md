# DOC4: requests fail while a survivor is about to take over

- **Found by:** the documents, and the flaky `kill_peers_after_split` (TEST26).
- **Symptom:** a group goes offline 400 ms after its last live replica has stopped. If the survivor needed longer to
  reconnect or to apply its log, requests failed.
- **Cause:** the client failed every request for an offline group at once.
- **Fix:** the seal says whether another replica may be running. If so, a client that sees the group go offline keeps
  its requests for up to 2 s.
  While a replica restores its disk or applies the log, the seal says that too, and requests wait until their timeout.
- **No fix for a silent replica:** in run 1 it is paused and resumes after 4 s; in run 2 it stays paused for an hour. For 4 s all other
  processes see the same, and in run 2 the group is offline, so requests must fail at once (MEM14). Any longer wait moves the errors of run 1 into a
  breach of that promise in run 2. An earlier version of this argument destroyed the machine in run 2, which is wrong: the host of a paused process
  still accepts connections. Earlier libraries always fail at once.
  The test of this case in `tests/fault/test_late_takeover.py` is expected to fail.
- **Cost:** if that replica is silent but does not run, the requests of the first 2 s fail at their end, not at once.
- **Failed attempts:** the client used the suspended replicas of the sealed view, and then those of the view before it.
  Both list killed nodes, so requests waited although no replica ran, and the tests of offline groups failed.
- **Test:** `FailoverTest.WaitsBrieflyForTheAbsentReplicaOfAnOfflineGroup`, `OfflineScenarioTest.RequestsWaitWhileAReplicaRestoresItsDisk`
  and `WaitingRequestsFailWhenTheRestoringReplicaStops`.
