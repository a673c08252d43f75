# MEMB6 = HIST13: a restart of the arbitrator discards the log of the absent rack

- **Found by:** the membership tester and the history tester (models).
- **Symptom:** after a restart of the witnessing arbitrator, the death of a live node caused a recovery that lost acknowledged
  commits.
- **Cause:** a restart removed the files, and no view could admit the new process, so it got no records.
- **Fix:** the files survive (MEMB4). The new process follows the primary without being required. Once it has the primary's
  tail, or a tail that its predecessor wrote at a clean exit, it reports `restored_groups`. The view that admits it then puts it
  into its predecessor's witness sets.
- **Fix for a primary that is lost before a crashed arbitrator runs again:** before each acknowledgement, the arbitrator appends the
  records to a file in `/dev/shm` (`TailMirror`), which holds all that its disk has not synced. The next process writes that file to
  disk as the tail of a clean exit.
- **Why not a `write` to the data directory:** nothing there shows whether a power loss or an old copy has cut the file, and a
  promotion from a cut log splits transactions. The boot ID misses a disk that loses power or is restored alone. Such a write can also
  wait for the disk. Shared memory is either current or absent.
- **Twins:** a second restart, a restart of the absent rack, a full disk and a full `/dev/shm` (tested). Witnesses that are data
  nodes need no such file, because they are a whole group, of which P1 keeps a node.
- **Limit:** the arbitrator's *host* loses power, and the serving rack is lost before the arbitrator runs again. No memory then has the
  last commits, and a disk has them only after a sync before each acknowledgement. The brief commits in memory, and an append of 64 KiB
  with `fdatasync` had a p99 of 7.7 ms on the shared test machine (1,500 calls, median 0.6 ms), above the target of 5 ms for a whole
  transaction. A synced log would still look like an older snapshot of that disk, which the guarantees tolerate.
- **Cost:** one `pwrite` to memory for each batch that the arbitrator witnesses. It writes its files after 128 KiB of log instead
  of 8 MiB. A killed arbitrator that never starts again leaves its files in `/dev/shm` until the host restarts. The admission of a
  restarted arbitrator waits until it has read its piece headers. The quorum rule is unchanged, so
  the takeover needs `declare-stopped`, or the return of every process.
- **Tests:** `ArbitratorLogScenarioTest`, and `test_paused_node_takes_over_after_its_peer_and_the_arbitrator_crash_together`.
- **Failed attempt:** the first version trusted pieces that a crashed process had not synced, and a later power loss left a gap.
  A start now syncs them.
