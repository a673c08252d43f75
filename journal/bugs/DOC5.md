# DOC5: 24 overloaded nodes end requests as unknown instead of refusing them

- **Found by:** the developers (models), who recorded it in `docs/performance_cluster.md`. A tester (a model) ran the
  attempts below.
- **Symptom:** 24 nodes on one core were offered `charging` at 32,000 tx/s for 4 s, with a timeout of 3 s. In four runs, 63
  to 156 transactions ended with an unknown outcome. At 1,000 tx/s the same cluster had no error and a p99 of 17 ms. Twelve
  nodes on one core refused the excess of 30,000 and 60,000 tx/s without an unknown outcome.
- **Suspected cause:** a transaction is admitted, and then waits for a participant with a backlog until its deadline. The
  errors say `the transaction needs partition 42, whose worker has a backlog`.
- **Status:** open. Shown by `test_overload_of_24_nodes_on_one_core` in `tests/known_issues/test_contention.py`. The
  recorded run, in which 0.92% of the requests failed under faults on many machines, was not tried.
- **Build:** the figures are from c2b5e71, on a busy machine.
