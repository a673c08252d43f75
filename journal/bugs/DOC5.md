# DOC5: 24 overloaded nodes end requests as unknown instead of refusing them

- **Found by:** the developers (models), who recorded it in `docs/performance_cluster.md` of commit 1446a4f. A tester (a model) ran the
  attempts below.
- **Symptom:** 24 nodes on one core were offered `charging` at 32,000 tx/s for 4 s, with a timeout of 3 s. In four runs, 63
  to 156 transactions ended with an unknown outcome. At 1,000 tx/s the same cluster had no error and a p99 of 17 ms. Twelve
  nodes on one core refused the excess of 30,000 and 60,000 tx/s without an unknown outcome.
- **Cause:** each home may have `min_admitted_steps` outstanding however slow the cluster is. On one core, those of 24 homes are
  about a second of work, and a transaction waits in such queues several times. With a whole core, one run on 201e9a4 had no unknown
  outcome. Two clusters that shared the core, at seven times their capacity, had 2,026 and 2,117 of 128,000.
- **Failed attempts,** each with two such clusters:
  - A client window that starts at 128 requests instead of 2,048: 3,428 and 4,198 unknown outcomes.
  - That window and `min_admitted_steps = 48`: 13 and 34. A default that low would make bursts wait in a healthy cluster.
  - A constant that shrinks to an eighth while answers take four target delays: 512 and 1,701. The first window is admitted before any answer is late.
- **Status:** open. Shown by `test_overload_of_24_nodes_on_one_core` in `tests/known_issues/test_contention.py`. The
  recorded run, in which 0.92% of the requests failed under faults on many machines, was not tried.
- **Build:** the figures are from c2b5e71, on a busy machine.
- **Partial fix:** the server's timeout allows for the time in which the request stays unread, and neither a retry nor a handoff starts with less than three times its probable delay left.
  With a core of their own, the 24 nodes had 0, 14, 40 and 43 unknown outcomes in 128,000, against 122 before, and 232 to 286 with only the [new windows](../flow_control.md).
  The rest are retries whose delay exceeded the estimate. `FlowControlTest.HandoffThatWouldOutlastItsTimeoutIsRefused` tests the handoff.
