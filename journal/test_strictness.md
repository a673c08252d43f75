# Strictness of the tests

A model listed 34 tests and checkers of 0.3.0 that hide a bug or can fail at random. Those that have been worked on have a file in `bugs/`.

| State | IDs |
|---|---|
| Made strict with the fix of their bug | TEST20 (HIST8), TEST33 (HIST4, HIST12, OPS11) |
| Partly done | TEST26 (DOC4 waits 2 s), TEST31 (the gateway's faults and the fuzzers have seeds; `tests/power` has none) |
| Not attempted | TEST5, TEST6, TEST9, TEST11, TEST12, TEST13, TEST14, TEST15, TEST17, TEST18, TEST22, TEST25, TEST27, TEST28, TEST29, TEST32 |

The contradictions between the documents (DOC16) have been removed only where a fix touched them.

## Changed tests that an independent model found weaker

| Test | Change | Result |
|---|---|---|
| `CancelledMovesBackOff` | 15 s more after a failure (4c8119a) | Reverted (b2eeb2b). It passes narrowly |
| `test_defaults_use_the_time_zone_of_the_inserting_session` | One case removed (5649884) | Restored, and the product fixed (a40b3ea) |
| `OnlyLiveNodeNeedsTheArbitratorForDurableEpochs` | Expects no service instead of reads | Kept as the cost of MEMB3 |
| `ArbitratorHands...` | Drains the rack instead of crashing it | Kept: the crash variant asserted MEMB7 |
| `NoStepIsLostWhenLinksOvertakeEachOther` | Allowed one abort for each request of an ordinary attempt, which can cross a lock conflict | Requires no requested abort of a handoff at all |
| `test_disk_faults.py` | No longer checked that the durable epoch stops | That check is back, for one group |
| `test_repeated_import.py` | Lost cases when `--resume` was added | Restored as a test of their own |
| `final_state.cpp` | Repeats an aborted scan up to three times | Kept, as TEST30 proposes. It should also require a view change |
| `TestDatabase` | Does not check memory growth while an index is unfinished | Open: only that index's table should be exempt |
| `test_faults.py` | Has a fixed default seed | Kept, so that a run can be repeated |
