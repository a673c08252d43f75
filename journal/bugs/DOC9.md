# DOC9 = MEMB100: one broken link stops service while a rack is absent

- **Found by:** the developers (models), who recorded it in `docs/design/membership.md`. A tester (a model) ran the attempts below.
- **Symptom:** the groups are nodes 1, 2 and nodes 3, 4. If nodes 2 and 4 are cut off and node 3 cannot reach the
  arbitrator, requests fail with `group 1 is offline`. If nodes 2 and 4 are killed and the link between nodes 1 and 3 then
  breaks, the whole cluster stops (`no reachable node is serving`), although both reach the arbitrator. The docs say that
  only the transactions that need that link wait.
- **Cause:** in the second case, each node waited for the other group, and no view took one of them offline.
- **Fix:** if neither end of a broken link has a peer, the group without the leader, or else the later one, goes offline until
  the link works. The others serve and reach durable epochs. In the first case the seal never completed, because the log had
  not reached the arbitrator, so all writes stopped after 5 s. The holder now also copies from a live replica
  (`GroupThatHasNeverReachedItsWitnessIsSealedFromItsReplica`).
- **Why no view can do better:**
  - First case: P1 requires each commit to reach the arbitrator or both nodes of a group. Nodes 2 and 4 are cut off, so only the arbitrator
    remains, and node 3 cannot send to it. With node 1 as the witness, the loss of the rack of nodes 1 and 3 would lose acknowledged commits.
  - Second case: nodes 1 and 3 are the only replicas of their groups. A transaction across both needs messages between them, and so does each durable epoch,
    because one of them is the leader. Keeping both online stops all writes after `max_durable_lag`, which was the original symptom.
  - So both cases need a process that forwards the frames of two others: node 1 in the first, the arbitrator in the second. The transport has only direct,
    mutually authenticated connections, and failure detection relies on that. Routing is a new feature. `docs/design/membership.md` states both limits,
    and `tests/known_issues/test_missing_relay.py` is expected to fail.
- **Cost:** none.
- **Test:** `RackScenarioTest.BrokenLinkWithoutTheRackTakesOnlyOneGroupOffline`, and `tests/fault/test_combined_faults.py`.
