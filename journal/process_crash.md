# A crash of all processes of a group

## Problem

SIGKILL of both processes of a group discarded 20 to 200 ms of commits in all groups, although both hosts kept running. One software fault or
one memory shortage can hit both replicas, because they apply the same records.

## Options

| Option | Result |
|---|---|
| Write each batch to the redo log before its acknowledgement, without a sync | Not built: the log uses direct I/O, trims records later, and a stalled disk would stall the worker |
| Append each batch to a file in `/dev/shm`, as the arbitrator does | Not built: a system call in each iteration, and a copy of the tail at each compaction |
| Put `LogBuffer` itself in shared memory | Not built: a primary appends before it applies, so a record that crashes it would return at each restart |
| A ring of fixed size | Not built: it ends the protection silently when the disk stalls, which is when memory runs out |
| Only backups mirror, at half the cost | Not built: no process would have all of its logs, so the [succession](orderly_exit.md) could not be used |
| **Copy new records to a mapped file at the end of each iteration** | Chosen |

No frame leaves a thread before its poll returns, so one call there precedes every acknowledgement, relayed reply and disk write. The protocol
does not change: the successor builds the record that an orderly exit would have written.

## Details that decided the design

- **Positions are the proof, and records are best effort.** Each partition's end has a slot that is allocated in advance, so it is always current. If records do not fit,
  they are dropped, and the successor finds that it cannot reach the end. A missing file or slot has the same effect. No error path has to revoke anything.
- **A slot has two copies and an index,** which is stored last. A killed thread stops between instructions, so a compiler barrier is enough.
- **The votes must be mirrored too.** The first design had only the logs. With one group, the two crashed nodes are a quorum for a provisional view, so the planner could only start a recovery. A flag for
  "no unsynced vote" was the second design. It fails in the likeliest case: the second process crashes just after it has voted to suspend the first.
- **Only the last process of the voter state counts.** An older mirror lacks the votes of later processes. A boot ID would prove nothing, and is not needed.
- **The tail stays in shared memory until a view lists the successor.** Moving it to disk first would only cover a reboot during the restore.
- **The disk lacks committed records after a crash,** unlike after an exit, so the merge commits the tail up to the mirrored commit LSN.
- **Witness logs use the same slots and blocks.** The first version left them out. A random run of real processes then lost 271 commits: a node paused, its peer lost power, and both
  witnesses were killed. An absent entry means that nothing was acknowledged, so the record needs the files of all workers. The arbitrator's `TailMirror` was the other candidate, but it costs a system call for each batch.
- **Records have no checksum.** A fault that overwrites them could as well overwrite the log from which they are copied. The reader checks their structure and positions.
- **Tests that crash a node mean that it loses its memory.** The simulator and the harness therefore remove the mirrors at a restart, unless a test or a random seed keeps them.

## Found by attacking the first version

A tester (a model) gave a crashed node an older copy of its own mirror. The node passed for complete and served alone, which lost 2,981 acknowledged writes, some of them durable.
The mirror always precedes the disk, so the successor now rejects one that is behind its log. That misses an equally old copy of the directory. Waiting for a peer would
give up the return of a single host.

| Detection of a copy | Result |
|---|---|
| The votes have a modification time an hour before their change time | Built and removed. A page fault of a mapped file sets both times, so old files of the workers passed, and so did those of the arbitrator |
| One file with a heartbeat, and no file may have changed after it | Not built: a starved thread would invalidate a good mirror |
| **Each file has its inode and the time of its writer's last change, and its change time may be 250 ms later** | Chosen. It costs one reading of the clock in each iteration that has changed the mirror |

No program can set a change time. The stored time never decreases, so a step of the clock rejects no original. A forgery must now overwrite the file in place within 250 ms of taking the copy, and kill
the process in between, or store into the memory of a running process. Release 0.4.0 trusted the arbitrator's files without any check, so the guarantees need no new assumption.

## Cost

Four nodes of six workers on a quiet machine with 32 cores, without a profile-guided build, `telco` for 6 s, three alternating runs:

| | With the mirror | `max_mirror_bytes = 0` |
|---|---|---|
| Workers' user time at 3.5 million tx/s, µs for each transaction | 4.72, 4.76, 4.51 | 4.64, 4.49, 4.47 |
| Worst p99 there, ms | 5.9, 6.8, 4.6 | 5.7, 4.6, 4.3 |
| Completed of 6 million offered, million tx/s | 5.1, 3.9, 3.7 | 5.6, 5.7, 3.2 |

The mean difference is 0.13 µs, or 2% of the 6.9 µs that 24 workers have for a transaction at that rate, so the mirror is on by default. The overloaded
runs either collapsed or did not, so they do not show the cost. While the durable epoch lags, the mirror grows and takes page faults, which may make a collapse likelier.

In a profile, 1.2% (`telco`) and 2.1% (`charging`) of a worker's time was in the store of the slot, which waits for the copy's cache misses. The
mirror now prefetches the destination of the next batch, which took the mirror's own functions from 1.6 to 1.2% for `telco` in one profile each. The table is from before that change.

## Found by running every scripted scenario with the mirrors kept

- Requests for an offline group failed at once while its successor restored, although they wait for any other restoring replica. Fixed; that also affected orderly exits.
- A crashed rack that returns while the other rack is down serves up to `recovery_delay` (2 s) later than without mirrors, because the view waits for further successors. Not changed.
  That is also why `OtherFilesThatFillTheDiskDropNoRecordBeforeTheAlert` fails with them: its read comes at once, and nothing is lost.
- Most other failures expected a cluster recovery, or a vote of a node without memory, that no longer takes place. `Case31TermChangesAfterTheReadyReport` waits for a ballot
  in which the restarted node is no longer suspended, and a successor stays suspended until its admission.
