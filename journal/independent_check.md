# Independent check of the guarantees

A check of [docs/guarantees.md](../docs/guarantees.md) by a model that had written none of the code: recorded
histories under faults, a review of the code that the simulator does not run, and a review of tests
that were changed after they had failed. [A second review](#second-review), by another such model, covers the
changes after e5cb256, and [a third one](#repeat-after-the-last-fixes) repeated the fault tests at 4ae9cfd.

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
ended in a cluster recovery, because the second paused node was failed. Since 51daf2c a third group takes
over as witnesses and nothing is lost; the limit of P1 remains for a cluster without such a group.

## Recovery when one node is a quorum

The rule "every configured process answers" is safe if that node's disk is current, because its voter state
then holds every vote. With a rolled-back disk it could discard durable epochs silently; since 2c97738 the
arbitrator's watermark reveals that, and recovery waits. The code also applies the rule to a
group's only node that witnesses all other groups, which the documents had omitted. No Spin model covers it.

## Results

| Commit | Tests | Result |
|---|---|---|
| 34caea2 | `tests/gateway/test_faults.py`, and `tests/fault/test_network_faults.py` without the 24-node test | 31 passed |
| 2418555 | `tests/gateway/test_faults.py`, `tests/fault` without the 24-node test, and `tests/power`, once | 90 passed |
| 01c5af7 | The fault tests with real processes, at `TESSDB_FAULT_LOAD_FACTOR=10` | 98 passed, no violation |
| df43365 | `tests/fault`, `tests/power` and `tests/gateway/test_faults.py` at load factor 10, once, after [the last product change](#review-of-d5523b0) | 100 passed in 127 s, none skipped, no violation |

The second run had 28,972 SQL transactions and no violation. Of these, 96 had an unknown outcome and 59
belonged to epochs that a power cut discarded.

This check missed the violation of P2 that 22e77c3 fixes: a rolled-back disk that reported first could choose
a restart epoch below the durable one. The review had covered the quorum rule for such a disk, but not its
watermark.

Not checked: histories on several machines, clock steps with real processes, and the `systemd` and `ssh` steps
of the deployment page. The SQL histories have a few hundred transactions per second, beside 1,600 through the
library at load factor 1.

## A false report of the SQL checker

One later run of `test_power_cuts` reported a read of an aborted write. An autocommit statement had
committed and been read, the power failed before its reply, the recovery discarded its epoch, and the
gateway ran it again. It took effect once, and the reader was lost with the same epoch, so the history is
valid. The checker had assumed one execution for each token. It now allows a second one only for an
autocommit statement that spans a power cut, and only for a reader that started before that cut and left no
write.

## Second review

This review read the changes from e5cb256 to 28b8c1a. It ran only the tests that it added or changed and their
neighbours, and repeated no fault suite, seed sweep or Spin model.

### A wrong answer in long SQL transactions

Since 4ea18cf, a transaction with more than 16 results skips validation if the versions that it reads are not
above the partition's version at its last validation. The absent rows of a new table have version 0. So a
transaction could read a row, find it absent after a concurrent `DROP TABLE` and `CREATE TABLE`, and commit.
`ReadSnapshot` now also compares the schema version (06f161a).
`test_long_transaction_never_reads_a_table_and_its_replacement` failed before that commit. No checker could
have found it: the simulator does not run the gateway, and the SQL histories drop no table.

### Protocol changes without a finding

| Change | Cases examined |
|---|---|
| Provisional views | A lower ballot in phase 2, a recovery round that misses the view, a fence before or after it, and the reuse of its term in row versions |
| Witness replacement | A gap between two witness logs, a superseded suffix, and a former set that loses all members. Two cases had no script, and pass with 9 seeds: `Case33WitnessesReturnToTheirFirstGroup` and `WitnessesAreReplacedDuringAPromotion` |
| The arbitrator's watermark | A recovery without the arbitrator, and a watermark of a lost epoch. With an empty disk the arbitrator has no vote, so the cluster waits |
| One-round reads | Pending writes at either partition, absent rows after a copy, revoked records, and votes of another generation |
| Deferred commits | The direct answer to a participant follows the decision's confirmed barrier, also after a takeover |
| LZ4 and the segment index | Empty entries, a wrong size, an index after a failed write, and power loss between the index and the next segment |

The limit of P1 omitted two reasons for which a paused node is failed before 5 s: a nearly full witness log,
and a silent witness that cannot be replaced. Both are now stated.

### Changed tests

| Change | Verdict |
|---|---|
| `AcknowledgesOnlyBelowTheFirstUnfinishedSequence` waited 3 s instead of 1 s | The delay rose from 100 ms to at most 2 s by design. But the last assertion became vacuous, because its 1 s ended before a redundant acknowledgement could be sent. Both waits are now 2.1 s. |
| `ALaggingDiskIsUnhealthyAndStillBlocksTheWatermark` | Stricter: the lagging disk now blocks the watermark too, and a second test covers the skipped disk. It had lost the assertion that the watermark advances again, which is restored. |
| Case 14 counts suspensions before `serve_from` | As strict. `serve_from` kills the peers, which are now suspended before they are failed. The count still covers A's restart and copy. |
| Case 33 became three tests | Stricter. The old script is unchanged as `Case33WithTwoGroupsAfterTheExclusionTimeout`, and the new ones allow no loss. |
| `contains_write` (cases 20 and 23) decodes the log instead of searching its bytes | Needed: a search can miss a stamp in an LZ4 block, so the negative assertions would pass falsely. |
| The SQL checker's second execution of a statement | Valid, and stricter since 32d085d: the gateway retries only autocommit statements. A partial or repeated write is still a violation. |
| The simulator's monitor accepts a recovery view two numbers after its predecessor | Needed: recovery now skips a number, so the old monitor would not have checked the cause of any recovery that follows no provisional view. |
| Random runs draw three groups instead of two in one more of 8 cases | Valid: witness replacement needs three groups, and two groups keep 3 of 8. |
| `DeclarationEndsTheWaitForTheWatermarkOfAFailedNode` waits 20 ms before the crash | Valid. Without the wait the script could stop without a quorum, before its situation. No assertion changed. |
| `RestoresNothingAcrossADamagedOrMissingSegment` removes the segment's index | The behaviour changed: damage in an indexed segment is found by the restore. `ADamagedEntryOfAnIndexedSegmentFailsTheRestore` covers that. |
| The acceptor's tests use recovery ballots; a stopped node is suspended before it is failed; the witness invariants apply to each set | These follow the design. Ordinary ballots have a new test, and the invariants are stricter. |
| `test_passwords_and_roles` accepts the reason as a notice | As strict: it still requires the disconnection and the text. |
| `pause_worker_thread` matches `worker-0` exactly | Stricter. It had paused a thread of the HTTP server, so the first two results above may not cover a paused worker. |
| `format_1.tar.xz` was regenerated twice without a new format version | Acceptable only because version 1 was not released. Data directories of earlier builds are not readable. |

## Repeat after the last fixes

A third model that had written none of the code checked commit 4ae9cfd. Each command ran once, on one 32-core
machine, the first two at the same time. No test was skipped or changed.

| Command | Result |
|---|---|
| `TESSDB_FAULT_LOAD_FACTOR=10 pytest -n 7 tests/fault tests/power tests/gateway/test_faults.py` | 100 passed in 127 s, the 24-node split included. No violation |
| `TESSDB_POWER_CUT_COUNT=100 pytest --timeout 840 tests/power -k two_groups` | Passed in 117 s, so the default timeout suffices. 100 cluster recoveries, 61,144 completed operations, no violation |
| `tessdb_sim --count 10000` | First seed 1383375534000, 0 failed |

The first command recorded 1,393,115 completed operations through the library: 984,865 succeeded, 176,658 failed
and 231,592 were rejected. It recorded 37,244 SQL transactions: 24,994 committed, 223 had an unknown outcome, and
164 belonged to epochs that a recovery discarded. The load factor does not apply to the SQL recorders.

Six fuzz targets went from 13 to 63 CPU minutes without a finding. Their binaries predate 4ae9cfd, but no decoder
has changed since 28b8c1a.

Not checked, as before: histories on several machines and clock steps with real processes.

### Promises

`docs/guarantees.md` has P1 to P6 and strict serializability with their limits, and every test that it names exists.
Two promises of other pages are not in its tables:

| Promise | Page | Test |
|---|---|---|
| A row version never repeats, even after reinsertion or failover | `data_model.md` | `VersionsDetectInsertionFollowedByErasure` covers insertion and erasure. No test that compares versions across a failover was found; the histories check it indirectly, through optimistic transactions |
| Concurrent `SET n = n + 1` never conflict | `sql.md` | `test_unread_updates_do_not_conflict` |

### Review of the source changes after 0b91a63

No defect was found.

| Change | Cases examined |
|---|---|
| A released huge page is reused without being zeroed | Neither user needs zeros. `RowAllocator` writes the first and last header of a chunk, and value-initializes the header of a block with its own chunk. `ChunkWriter` writes all 13 header bytes and the padding, so no old contents reach a file. `ChunkReader` returns only bytes that it has read |
| `SO_RCVLOWAT` is raised and reset to grow the receive buffer | Both callers do so before they register the socket with a poller, so no readiness event is lost. If the kernel ignores the option, the buffer keeps its default size |
| The generator's threads share one `ArrivalSchedule` | The times depend only on the seed and the rate, so the loop is open. Each gap is exponential, drawn from a hash of a strictly increasing time. One compare-and-swap on that time assigns each arrival to exactly one thread, which starts it or counts it as an error. Latency runs from the scheduled time |

Two side effects are not defects. An access to a released huge page no longer faults, and ASan does not report it.
With several generator threads, `--seed` fixes the arrival times but not which transaction each arrival gets.

## Review of d5523b0

A fourth model that had written none of the code read the only product change after 4ae9cfd and found no defect.
The change omits some samples of a worker's own delay, so it can only shorten the suspicion and exclusion timeouts.
They stay at or above `min_suspicion_timeout` and `exclusion_timeout`, so the limits of P1 are unchanged. The 3 s of
P5 depend on `quorum_timeout`, which does not adapt.

On a contended host, a false suspicion is more likely during a restore and directly after a worker enters an ack
set, until it has two windows of 100 ms with delays. That rate was not measured. The simulator's seed sweep and the
100 power cuts were not repeated.

## Check of 0.3.0, 2027-01-08

A model that had written none of the code checked b29bb53 and fd773c2, and repeated each scripted defect below at
b8a1240. The machine had a load average of 100 to 200, so no timing was judged.

| Method | Result |
|---|---|
| `benchmarks.random_faults`, written for this check | 95 of 109 clusters passed, with 1.8 million operations. Three failures are the first and fourth defect. In ten, some node was always suspended as lossy or slow, although no packet was lost. In one, three faults destroyed every copy, so the driver no longer combines them |
| The same faults under the SQL recorder, without its check of P5 | 18 clusters, 78,672 commits, no violation |
| Variations of the wrong answers of 0.2.0, compared with PostgreSQL 15 | No wrong answer |
| Review of the view planners, status requests and planned switches | The other defects, each then reproduced on real processes |

| Defect | Sequence | Cause |
|---|---|---|
| A cluster recovery loses acknowledged commits although no data node has ended | The arbitrator restarts during a promotion from its log | Every replica, the former primary included, needs an answer from each witness set to know that its log is complete |
| The surviving rack loses every commit since it left | It is cut off by resets or has restarted, the arbitrator pauses for 1 s, and the other rack dies | A refused connection counts as an ended process, so a silent arbitrator is dropped. In one group its log is then released for good |
| The same in a cluster of one group | One node is paused, the arbitrator restarts after SIGTERM, and the other node dies seconds later | The new log does not start at the absent node's position |
| The surviving rack waits for an operator | It is cut off by resets, and the other rack dies | It is no longer an absent voter |
| Running nodes wait for an operator; 0.2.0 kept serving | A rack, or one node of a single group of 3, is silent, and the arbitrator crashes and restarts | The quorum rule while the arbitrator witnesses |
| `drain` fails, and a returned node gets no primaries | A client ends with an open scan, as in `tessdb export` piped into `head` | The scan blocks planned switches until `scan_idle_timeout` |

The tests that 0.2.0 had weakened are restored or replaced by ones as strict. Three changes expect less than before:

| Test | Change | Verdict |
|---|---|---|
| `Case03ArbitratorRestart`, `SplitWhileTheLeadersGroupCannotReachTheArbitrator` | The winner of a split no longer commits without the arbitrator | Required by P1 |
| `SplitBetweenLastReplicasRefusesOnBothSides` | Waits until the ended nodes have stopped voting | Valid, but it no longer covers a split before that view |

### Follow-up

98cc14e fixes the first four defects; their scripts then lost no commit and needed no operator. It also removes the
wait from `SplitBetweenLastReplicasRefusesOnBothSides`. 63cb371 fixes the sixth. The fifth stays: it is the price of P1
that [arbitrator_log.md](arbitrator_log.md) explains.

The SQL differential test found one more defect on main, in an optimization that was never released: an upsert of a
remote row stored a string that had not been fetched (29be1b4, fixed in c8b2bb8).

## Check after the speed work, 2027-01-09

Another such model read the riskiest product changes after eda4bcc: witnesses, promotion, trimmed disk records, the B+ tree,
execution and reused attempts. It found one defect. Since 5951402, a checkpoint header had to list its prepares in log
order, but 0.1.0 wrote them in the order of their IDs. Such a checkpoint was rejected as corrupt. 6bfe622 fixes that.

Each command ran once on 6bfe622, on one busy machine and without sanitizers.

| Command | Promises | Result |
|---|---|---|
| `benchmarks.random_faults --seed 880200 --count 24` | P1 to P6 | 24 clusters, 457,808 operations, no violation |
| `benchmarks.rack_loss --seed 8803 --groups 1 2 3 --seconds 0.05 0.1 0.5 2 --sample 24` | P1 | 47,993 commits, none lost, no recovery |
| `benchmarks.loaded_faults --seed 8801 --groups 3` | P1, P3 to P6 | 16 faults at 39,000 tx/s. No violation, exact ledgers, refusals within 1.1 s of a split |
| `benchmarks.loaded_faults --seed 8802 --recoveries` | P2 to P6 | 28 faults, of which 12 killed all processes. No violation; the 137 lost commits were not durable |
| Both differential tests with 12 seeds from 88000, `test_released_data.py`, `test_power_loss.py` | Answers, old formats, P2 | 53 passed |
| A script that kills all processes of 0.2.0 at 30,000 tx/s, starts this build under the running 0.2.0 clients, and kills and restarts it | Compatibility, P2, P6 | 4 clusters, 2 with checkpoints. No violation, identical replicas |

`loaded_faults` was written for this check. No run covers a kill of 0.1.0 under load, which would have shown the defect.

| Changed test | Verdict |
|---|---|
| `AnotherWitnessReplacesOneWithUnreadableFiles` | As strict: the same assertions, and the read always fails first |
| The monitor's failed restores (2790180) and the split (080b552) | As strict. An exemption still needs `failed_restores_total`, and a node on neither side had bridged the split |
| The second attempt in `check_service_without_peers` (944f5ad) | **Weaker**: a slow promotion may exceed the 10 s. A lost commit or a permanent stall still fails |
| The second attempt without load in `write_all_keys` (63cb371) | **Weaker** in the same way, only after refusals with `catch_up_log_bytes` below 1 MiB |
| `RefusesAHandoffWhoseDeciderFindsAFullQueue` | As strict. An older transaction now evicts a waiter, which another test covers |
| `NoStepIsLostWhenLinksOvertakeEachOther` | `lost_steps_total` does not count a lost handoff. The test now checks `requested_aborts_total` too |
| The refusal limit in `SmallerSideWinsWithTheArbitrator` | Stricter: 1,100 ms from the split, instead of 700 ms after a wait of up to 600 ms |
| The other tests changed after eda4bcc | They follow the design. `DelayOfAFlappingNodeGrowsWithTheWitnessBacklog` was removed with that delay |

febbe0d leaves `bench run` unchanged by default, and a dropped arrival counts as an error. Its overload figures need context. The
capacity is now measured while the peak is offered, which may already be an overload, so the share of the peak belongs beside the
share of the capacity. `sent_rate` is the load that the cluster saw. Neither the share nor the recovery time is comparable with earlier runs.

## Check of 0.5.0, 2027-01-10

A model tester that had written none of the code recorded client histories on real processes, with recorders and checkers of its own. The machine had a load average of 50 to 160 on 32 cores,
so no latency was judged.

### Defects

| Defect | Result |
|---|---|
| After a crash of a whole group, successors that got SIGTERM during their restore exited with code 0. A restart of their hosts then lost 184 to 475 acknowledged commits | Fixed in 5b3f1c21 ([MEMB245](bugs/MEMB245.md)). No loss in 32 runs with the signal 0 to 1 s into the restore of replicas and witnesses |
| An archive whose backup file had the content of another epoch passed `verify-backup`, and restored wrong rows | Fixed in 8eb8e300. The restore uses the earlier backup |
| An automatic failover lost 2.1 s of commits instead of at most 1 s, if the sites' link was down and only the leader did not reach the observer | Fixed in 1ba83589. The failover is suspended instead, in 4 of 4 runs |
| A resize hardly advances on overloaded cores | Open: [CHK1](bugs/CHK1.md) |
| One recovery that P1 may not permit | Traced and fixed after this check, and not retested by the tester: [CHK2](bugs/CHK2.md) |

The tester's earlier power cuts had left the mirrors in `/dev/shm`, and so were only crashes. They now remove them.

### Results on 2f0f4773

| Check | Extent | Result |
|---|---|---|
| Random overlapping faults | 31 minutes, 14 clusters | **Five failed** with CHK1, and their histories were not checked. The other nine: 15 minutes, 6.7 million operations, no violation, and CHK2 |
| Two of the failed seeds on less busy cores | 3 minutes, 1.7 million operations | Passed |
| Scripted faults of a group or the site; rack trials | 24 and 17, with 2.2 million operations | Passed. No rack trial lost a commit |
| SIGTERM and SIGKILL of groups or all processes | 35 trials | No commit lost |
| A power loss just after an admission in a group of two | 10 trials, of which 7 reached the admission; 72 more on earlier commits | No violation |
| Two sites with an observer, a subscription and an archive | 5 promotions, 1.05 million commits, 3.9 million changes, 8 restores | Each change arrived once, and each restore was exact. The automatic failovers lost 0.12 s, and 1.3 s when neither other site answered |
| An archive of random SQL with schema changes | 25 restores to a time, and 50 from damaged copies | Exact, or refused without a change |
| `SKIP LOCKED` on three gateways | 4,046 transactions, 18 faults | No job was claimed twice or lost |
| Scripts of earlier bugs | 175 | 171 pass. [DISK8](bugs/DISK8.md) shows, as documented. STR1 and STR5 need a quiet host, and OPS8 a build of 0.2.0 |

On a6d5f8d3, which has one later fix, six more clusters passed 9 minutes of random faults, with 4.6 million operations.

Not checked: several machines, clock faults, upgrades, a subscription across a resize, and subscriptions above 30,000 tx/s.

### Changed tests

| Change | Verdict |
|---|---|
| The simulator's takeover check after the arbitrator's exit (33e59fb2) | As strict for data. **Weaker** for availability in that one state, in which it accepts a wait for a declaration |
| A wait in a declaration test (b61d9262), the expected leader and `timing` markers (b151b7e9), fixed primaries in `test_library` (82817772) | As strict |
| Scenario rules that match views sent as differences (86a51c4e), and the monitor's view numbers (8ad58a1e) | As strict |
| `tessdb_sim --sites` with mirrors and two more rounds (1ba83589) | Stricter |
| Five requests for a call that locks two rows (3e67e590), and other refused constructs (c209910c) | They follow the design |

### Fresh seeds

Seven of 66,600 seeds from 4500000000 failed on 2f0f4773: two with a loss ([MEMB247](bugs/MEMB247.md), fixed in a6d5f8d3), three on liveness ([RES91](bugs/RES91.md), [MEMB246](bugs/MEMB246.md),
[MEMB248](bugs/MEMB248.md)), and two because of the simulator's checks ([TEST71](bugs/TEST71.md), [TEST72](bugs/TEST72.md)).
One of 2,900 more failed on a6d5f8d3 (MEMB248), and one of 11,800 on 8e6c93f5 ([MEMB249](bugs/MEMB249.md)). Both also fail on 2f0f4773.
