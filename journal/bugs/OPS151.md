# OPS151: graceful stops lose acknowledged commits while the arbitrator is stopped

- **Found by:** the tester of the operator's tools (a model).
- **Symptom:** SIGTERM went to the arbitrator, node 1, node 3 and node 4, seconds apart. A recovery then discarded 6 to 20 acknowledged commits. If node 4 died instead, node 3 lacked 2 to 7.
- **Cause:** once node 3 had left, every commit needed the arbitrator, so the open epochs never became durable.
- **Fix:** such a node first asks the leader to make all groups refuse writes, and waits up to 1 s until the last epoch with a write is durable.
- **Failed attempt:** exiting like a last replica, without leaving the view. The other primaries kept committing, and 3 of 3 runs lost 11 to 19 commits.
- **Still open:** the node and the leader must already suspect the arbitrator, and the disks must sync within that second. With SIGTERM up to 500 ms after the arbitrator
  had stopped or paused, a tester (a model) lost 4 to 24 commits in 16 of 28 runs. `test_node_stops_together_with_the_arbitrator` is expected to fail.
  A forced drain that first waits for `has_heard_from_arbitrator` may close this; it was not tried.
- **Regression,** found by the tester of the fix (a model): a node whose link to a running arbitrator was broken paused all writes too, for as long as it
  waited for a scan. It now pauses them only if the leader does not reach the arbitrator either
  (`test_graceful_stop_behind_a_broken_link_to_the_arbitrator_refuses_no_write`). The leader itself still trusts its own link; that case is expected to fail.
- **Cost:** writes stop up to 1 s earlier than they would anyway, or up to `command_timeout` if the node waits for a scan.
- **Test:** `test_graceful_stops_without_the_arbitrator_keep_commits`, which fails without the fix. Both of the tester's scripts pass.
