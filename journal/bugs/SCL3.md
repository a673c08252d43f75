# SCL3: a full crash mirror dropped records while commits went on (fixed)

- **Found by:** the tester of scale (a model). It was a documented limit before (KB1).
- **Symptom:** 391 to 2,591 acknowledged commits were lost by SIGKILL of both nodes of a group, after an overload of its disks, or while one disk of another group stalled. `status` showed `memory+disk`.
- **Cause:** `ReplicaMirror::record_log` dropped a partition's records at `max_mirror_bytes`, and nothing slowed the writes. The mirror also kept all records that were not durable, so any disk of the cluster could fill it.
- **Fix:**
  - Above a quarter of its capacity, the mirror keeps only what its own disk has not synced. A restore reaches `synced_lsn` on a complete disk, which the mirror of a witness and the exit with a large backlog already relied on.
    The older records served a peer that has lost power. So a successor keeps the end of its replay, from the mirrored durable epoch on.
  - Above half, `MirrorThrottle` makes the primaries of the largest logs refuse writes. A backup or witness sends `MirrorPressure`.
  - `max_mirror_bytes` is no longer a hard limit for a replica with a counted disk, so the writes in flight fit. The capacity also follows the free space of `/dev/shm`.
  - The arbitrator's `TailMirror` sends the same message when its disk's backlog nears that free space.
  - The files have their own version, so an upgrade after a crash of 0.5.0 uses them.
- **Rejected:** withholding acknowledgements. It also delays reads, makes the replica look slow, and never ends for a record above the limit, because only committed records reach the disk.
  Holding replies until the disk has a dropped record fails for the same reason: a backup acknowledges records before it may write them.
- **Limits:** if other files take the space that the records in flight need, they are still dropped. That is now [reported](RST2.md). While the active version is 5, only the primary's own mirror slows writes.
- **Cost:** three comparisons in each iteration of a worker, and a `statvfs` when the file grows. One slow disk now limits its group's writes once 32 MiB of a worker's log wait for it, until a view excludes it (2 s).
  A successor of a crash keeps up to 40 MiB of each partition's replay in memory, as any restore beside an absent peer does.
- **Tests:** `MirrorScenarioTest.WritesWait*`, `StalledDiskOfAnotherGroupRefusesNoWrite`, `SuccessorSuppliesThePeersWithRecordsFromItsDisk`, and `ArbitratorRestartScenarioTest.WritesWaitForItsDiskWhileItsSharedMemoryIsShort`.
  `RecordsDoNotFitInSharedMemory` used `max_mirror_bytes = 1`, which no longer drops anything; it now fills shared memory.
