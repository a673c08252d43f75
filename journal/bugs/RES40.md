# RES40: on an overloaded host, large updates still take a node past a small share

- **Found by:** the tester of the fix of RES14 (a model).
- **Symptom:** with 20 runnable threads on 4 cores, four of nine runs exceeded a share of 512 MiB, by up to 103 MiB.
  Other writes also failed in runs that stayed below it.

The gateway sends such an update as a dependent write of 14 MB, whose decision carries all rows. Heap profiles showed the causes:

| Cause | Fix |
|---|---|
| A budget grew by 4 bytes for each byte of the request, so this one was *medium*, and eight could run on a worker | The growth ends at 3 MiB, and a larger write starts as a large request |
| Each partition kept the scratch buffers of its largest decision, reply and vote forever: up to 28 MB each | They shrink to 256 KiB at the next epoch |
| Participants learned the size of their writes only with the decision, which they cannot refuse | A large dependent write first runs without locks. Its prepares reserve the resulting sizes, and a primary declines them without capacity |
| The limit of the log was checked once in each epoch | A primary checks it before each write above 64 KiB |
| One such write logs 21 MB on a node whose limit is 23 MB, which refused all other writes | Records above 64 KiB do not count for small writes |

- **Twins:** the scratch buffers of read sets, changed unique keys and relayed frames, and the idle undo and reply queues.
- **Not covered:** the 128 MiB for a large request remain a reserve, not a counter of its allocations. Medium writes are bounded
  at their home, and reserve nothing at participants.
- **Cost:** a large dependent write executes at least once more. A step has one more byte.
- **Test:** `test_concurrent_updates_of_disjoint_ranges_beside_charging`, which is the former expected failure and now also requires
  that `charging` has no error; in `LargeRequestTest`, `DependentWritesOfLargeRequestsRunOneAtATime`,
  `ParticipantReservesTheWritesOfADecision` and `FullLogDelaysOnlyLargeWrites`.
