# DOC9 = MEMB100: one broken link stops service while a rack is absent

- **Found by:** the developers (models), who recorded it in `docs/membership.md`. A tester (a model) ran the attempts below.
- **Symptom:** the groups are nodes 1, 2 and nodes 3, 4. If nodes 2 and 4 are cut off and node 3 cannot reach the
  arbitrator, requests fail with `group 1 is offline`. If nodes 2 and 4 are killed and the link between nodes 1 and 3 then
  breaks, the whole cluster stops (`no reachable node is serving`), although both reach the arbitrator. The docs say that
  only the transactions that need that link wait.
- **Cause:** in the second case, each node waited for the other group, and no view took one of them offline.
- **Fix:** if neither end of a broken link has a peer, the group without the leader, or else the later one, goes offline until
  the link works. The others serve and reach durable epochs. In the first case the seal never completed, because the log had
  not reached the arbitrator, so all writes stopped after 5 s. The holder now also copies from a live replica
  (`GroupThatHasNeverReachedItsWitnessIsSealedFromItsReplica`).
- **Not built:** a relay through a third process, with which that group would serve too. Node 1 cannot replace the arbitrator as
  the witness, because the commits would be on one rack. `tests/known_issues/test_missing_relay.py` is expected to fail.
- **Cost:** none.
- **Test:** `RackScenarioTest.BrokenLinkWithoutTheRackTakesOnlyOneGroupOffline`, and `tests/fault/test_combined_faults.py`.
