# Strictness of the tests

A model listed 34 tests and checkers of 0.3.0 that hide a bug or can fail at random. Those that have been worked on have a file in `bugs/`.

| State | IDs |
|---|---|
| Strict, as judged by a model that did not write them | TEST3 to 8, 10 to 13, 15 to 26, 30, 31, 33 and 34; TEST28 with RES16, and TEST29 with DOC7 |
| Not done | TEST9 |

| Partly strict | Gap |
|---|---|
| TEST1 | With two absent replicas, an overflow excuses both |
| TEST2 | It skips the takeover if the preceding write fails, and a group is offline or a process names a reason to wait |
| TEST14 | Within 1 s of a heal, its client waits 1 s. It also waits for a group that went offline during the outage |
| TEST27 | The memory of a large request is a reserve, not a counter (RES40) |
| TEST32 | The signals are a loop at real-time priority |

## Changed tests that an independent model found weaker

| Test | Change | Result |
|---|---|---|
| `CancelledMovesBackOff` | 15 s more after a failure (4c8119a) | Reverted (b2eeb2b). It passes narrowly |
| `test_defaults_use_the_time_zone_of_the_inserting_session` | One case removed (5649884) | Restored, and the product fixed (a40b3ea) |
| `OnlyLiveNodeNeedsTheArbitratorForDurableEpochs` | Expects no service instead of reads | Kept as the cost of MEMB3 |
| `ArbitratorHands...` | Drains the rack instead of crashing it | Kept: the crash variant asserted MEMB7 |
| `NoStepIsLostWhenLinksOvertakeEachOther` | Allowed one abort for each request of an ordinary attempt, which can cross a lock conflict | Requires no requested abort of a handoff at all, now also through a status request |
| `test_disk_faults.py` | No longer checked that the durable epoch stops | That check is back, for one group |
| `test_repeated_import.py` | Lost cases when `--resume` was added | Restored as a test of their own |
| `final_state.cpp` | Repeats an aborted scan up to three times | It now requires a view change |
| `TestDatabase` | Does not check memory growth while an index is unfinished | Only that index's table is exempt |
| `test_faults.py` | Has a fixed default seed | Kept, so that a run can be repeated |
| Real-process tests of HIST12, RES15, RES14, DOC1, DOC4, DOC6 and DOC9 | Deleted or skipped with their fixes | Restored; those that still fail are expected to |
| Real-process tests of HIST9, MEMB22, MEMB23, MEMB26, MEMB40 and DISK4 | Replaced by simulated ones | Open. The checkers of the partition tests cover HIST9 |
| `survivor_faults.cpp` | Within 1 s of a heal, the client waits 1 s instead of 250 ms | Kept: it replaces a wait of 2 s before the write (TEST14) |
| `repair_last_disk` | Reverts undetected damage of a group's only counted disk at its restart | It now does so only if that node does not serve after 1 s |
| `draw_sides` | A joining or retiring node no longer connects the sides of a short split | Kept: the checker of P5 needs two separate sides |
| `test_saturated_link.py` | Lost the check that the pause caused a suspension | Restored, and it requires further commits |
| `expect_service_without_loss` | Took the expected generation from the view | Each test states whether the generation ends, also with `expect_service_with` |
| `check_recovery_cause` | Permits a recovery to the view's `last_kept_epoch` | Only after a declaration. The monitor does not check that epoch; the scenarios check their last commit |
| Two tests of declarations that roll back | Delete the witness files, which now prevent that loss (MEMB150) | Kept, with the same assertions |
| `EmptyPeerEndsTheWait...` | Restarts all peers instead of one | Kept |
| `test_hot_row_validation.py` | The gateways and sysbench no longer share the two cores of the cluster (TEST42) | Kept. It is more lenient with more than two cores, but release 0.3.0 still fails it, also in a run by another model |
| `test_node_restarts_during_a_declaration` | Waited 120 s for service, instead of asserting it at once | It waits 5 s, because the command returns before the restore |
