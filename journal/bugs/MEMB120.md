# MEMB120: with one excluded disk, the loss of the arbitrator stops a cluster of one group

- **Found by:** the tester of the fix of MEMB23 (a model).
- **Symptom:** in the view `[b1 2 3 w0]`, no node served after the arbitrator was killed. Before that fix, a group of three kept
  writing, and a group of two kept reading.
- **Cause:** the excluded disk makes the arbitrator a witness. Without it, a quorum needs every node, and one cannot sync its vote.
- **Status:** open; no fix has been attempted. Service resumed when the arbitrator was started again, with the disk still stalled.
- **Why the fix of MEMB23 stays:** a cluster of one group has no other witness. Without one, the node with the excluded disk cannot take
  over after a crash, and a loss is worse than a wait.
- **Not tried:** keeping the ordinary quorum rule while the arbitrator witnesses only for groups whose nodes are all live.
- **Test:** `tests/known_issues/test_excluded_disk.py`, which is expected to fail.
