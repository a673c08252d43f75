# Independent check of the guarantees

A check of [docs/guarantees.md](../docs/guarantees.md) by a model that had written none of the code: recorded
histories under faults, a review of the code that the simulator does not run, and a review of tests
that were changed after they had failed.

## A second checker for SQL

Reusing `tessdb_history` through the gateway would have repeated its blind spots. The SQL checker
shares no code or method with it: each write appends a unique token to a row, so a read identifies its
versions exactly. `test_history_checker.py` has an invalid history for each kind of violation.

## Defects

None of these lost data or returned a wrong row. All are fixed.

| Defect | Found by | Regression test |
|---|---|---|
| A write whose ID a cluster recovery had closed failed with `kExpired`, and in SQL with XX000, which applications do not retry. The client's unit tests had mocked that refusal with `kAborted`. | SQL history with power cuts | `test_power_cuts`, `SessionOfAnEarlierGenerationNeverExecutes` |
| A removed or demoted user kept its role in open gateway sessions. | Review | `test_passwords_and_roles` |
| A scan ended as idle while its request waited for the epoch. | 1 of 4,000 simulator seeds | `IsIdleOnlyWhileNoRequestWaits` |
| A node that ran for 1 ms in every 10 ms stayed live. Its mean acknowledgement delay was 1.7 to 2.1 ms, around the 2 ms threshold, because prompt batches outnumbered stalled ones. | Restoring a changed test | `NodeThrottledInPhaseWithTheEpochsIsRemovedUnderLoad` |
| The harness passed node IDs where the checker expects client numbers. With nodes 1 and 2 on one side, the histories of real processes were not checked for P5. | Review | `test_checker_reports_a_split_in_which_both_clients_are_served` |

## Changed tests

| Change | Verdict |
|---|---|
| The even split no longer required an exact view | Weaker. The original expectation passes and is restored. |
| Heartbeat bound from 85 to 105 | Enough for linear growth: 67 at 6 nodes and 97 at 144. The bound of 85 is restored at 6 nodes, and added at 48 nodes after the first rotation. |
| Throttle period from 10 to 11 ms | It hid the defect above. An idle cluster may legitimately keep a node that delays no batch, so 10 ms is now tested under load, and 20 and 40 ms are added. |
| Flapping pauses from 250 in 400 ms to 100 in 700 ms | The original passes and is restored beside it. |
| `view_witnesses.pml` checks a batch when it is sent, not when it is confirmed | As strict as P4 needs: a result executes before its batch is sent, so later commits are concurrent with it. |
| The simulator's monitor accepted any report of lost rows as the cause of a recovery (e35f0bc) | Weaker: it required no failed restore, and still excused the node after it had rejoined. Both are corrected. |
| Long failure-detection timeouts in `test_library`, and a lower rate under sanitizers (ed8c803, ec0c6a9, d052492) | No assertion changed, and none is a fault test. Only the 16 MiB case still runs with the default timeouts, on one topology. |
| `pgbench --max-tries=10` (a97b199) | Valid: two transactions that read one account must conflict, and the sums are still exact. It does not bound the retries; `test_unread_updates_do_not_conflict` covers needless conflicts. |

All 37 scenarios have a test that creates its situation, with three remarks. Case 25 did not verify that the
checkpoint had read the row; it does now. Case 31 cannot change the primary in a group of 2. Case 33
cannot occur, because groups never witness each other: the second paused node is failed, and the result
is a cluster recovery, which is stated as a limit of P1.

## Recovery when one node is a quorum

The rule "every configured process answers" is safe if that node's disk is current, because its voter state
then holds every vote. With a rolled-back disk it can discard durable epochs silently, where the original rule
would wait for an operator, who could not recover them either. The code also applies the rule to a
group's only node that witnesses all other groups, which the documents had omitted. No model covers it.

## Results

| Commit | Tests | Result |
|---|---|---|
| 34caea2 | `tests/gateway/test_faults.py`, and `tests/fault/test_network_faults.py` without the 24-node test | 31 passed |
| 2418555 | `tests/gateway/test_faults.py`, `tests/fault` without the 24-node test, and `tests/power`, once | 90 passed |

The second run had 28,972 SQL transactions and no violation. Of these, 96 had an unknown outcome and 59
belonged to epochs that a power cut discarded.

This check missed the violation of P2 that 22e77c3 fixes: a rolled-back disk that reported first could choose
a restart epoch below the durable one. The review had covered the quorum rule for such a disk, but not its
watermark.

Not checked: histories on several machines, clock steps with real processes, and the `systemd` and `ssh` steps
of the deployment page. The SQL histories have a few hundred transactions per second, beside 1,600 through the library.

## A false report of the SQL checker

One later run of `test_power_cuts` reported a read of an aborted write. An autocommit statement had
committed and been read, the power failed before its reply, the recovery discarded its epoch, and the
gateway ran it again. It took effect once, and the reader was lost with the same epoch, so the history is
valid. The checker had assumed one execution for each token. It now allows a second one only for a
statement that spans a power cut, and only for a reader that started before that cut and left no write.
