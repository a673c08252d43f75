# OPS151: graceful stops lose acknowledged commits while the arbitrator is stopped

- **Found by:** the tester of the operator's tools (a model).
- **Symptom:** SIGTERM went to the arbitrator, node 1, node 3 and node 4, seconds apart. A recovery then discarded 6 to 20 acknowledged commits. If node 4 died instead, node 3 lacked 2 to 7.
- **Cause:** once node 3 had left, every commit needed the arbitrator, so the open epochs never became durable.
- **First fix, since removed:** such a node first asks the leader to make all groups refuse writes, and waits up to 1 s until the last epoch with a write is durable.
- **Failed attempt:** exiting like a last replica, without leaving the view. The other primaries kept committing, and 3 of 3 runs lost 11 to 19 commits.
- **What it left open:** the node and the leader must already suspect the arbitrator, and the disks must sync within that second. With SIGTERM up to 500 ms after the arbitrator
  had stopped or paused, a tester (a model) lost 4 to 24 commits in 16 of 28 runs. SIGTERM to all processes at once lost commits too.
  A forced drain that first waits for `has_heard_from_arbitrator` would only have narrowed this.
- **Regression,** found by the tester of the fix (a model): a node whose link to a running arbitrator was broken paused all writes too, for as long as it
  waited for a scan. It then paused them only if the leader does not reach the arbitrator either
  (`test_graceful_stop_behind_a_broken_link_to_the_arbitrator_refuses_no_write`). The leader itself still trusted its own link.
- **Fix:** an exiting process writes its whole log, and a view puts its successor in its place: see [orderly exit](../orderly_exit.md). No write is paused any more.
- **Tests:** `tests/fault/test_graceful_stops.py`, `ExitScenarioTest.*` and `tessdb_sim --exits`.
