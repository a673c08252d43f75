# K8S2: `/ready` accepts a node without a complete disk

- **Found by:** a model that adapted operators' public reports.
- **Symptom:** a rolling update onto volumes that were too small waited for `/ready`, and left 0 of 50,000 durable rows after a crash.
- **Cause:** `/ready` required only a live, serving process. A node is live as soon as its memory is complete, and after a recovery even before that.
- **Fix:** `check_readiness`. Its test of a replica is the one by which the planner and `drain` choose a peer; `drain` had a second copy, without bad disks.
- **Rejected:** making a witness with an incomplete log unready. Only the absent node can end that state, and a platform may start that node only when the others are ready.
  Also rejected: 200 for a node that waits for a quorum, which would let a platform start nodes in order. An update would then pass a node that cannot join.
- **Cost:** a restarted node is ready a few epochs after its admission. In a cluster with one whole group, its nodes are not ready while the arbitrator is down.
- **Tests:** `tests/power/test_readiness.py`.
