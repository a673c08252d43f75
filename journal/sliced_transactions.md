# Large statements in slices

## Problem

One request held a whole statement. An `UPDATE` of a million rows was refused, batches of 100,000 raised the p99 of other clients to 1.2 s, and
`COPY` took 10 µs a row. The waits had two causes: an execution blocks its worker, and a lock is the hash of a partition key, which all tables share.

## Options

| Option | Verdict |
|---|---|
| Many prepares of one attempt | Not built. The epoch stays open for as long as the client takes, and a snapshot copies all prepares at once |
| Write in place, with an undo log | Not built. Durable epochs, scans and subscriptions would contain uncommitted rows |
| Commit a pending function of the table, and apply it on access | Not built. Nobody would wait, but it covers neither unique keys, joins nor `COPY` |
| Slices in the primary's memory only | Not built. Half the log, but a failover would fail a `COPY` that cannot be repeated |
| Logged slices, a marker as the commit, and ordinary writes afterwards | Not built. No size limit, but an epoch would no longer be a consistent cut |
| Logged slices, applied within the commit epoch | Built |

The applied writes are resolve records without a prepare, which replay, scans and the log's readers already handle. The price is that the writes are logged
twice, and that the durable epoch waits while they are applied. That bounds the size for each worker.

A range could lock its predicate, but a dependent write prepares before its values are known. So every `charging` transaction that inserts a usage row would
wait for a `DELETE` of old ones. Evaluating the written rows again afterwards needs no predicate in the lock table, and is also what a new primary does.

An operation on the transaction's own writes runs on a second, tiny `RowStore`, so the executor has no branch for slices. The main job pays one pointer
test after each evaluation and each applied write set, and one byte in each step.

## What went wrong

- Four clients that repeated an update of all accounts starved `charging`: 888 errors. A transaction with locks retries after a backoff, and by then the next
  statement had locked the row. A statement that has blocked someone is now followed by a pause.
- Records of one slice count as small, so they could fill a small log and stop all writes. They are now combined to just over 64 KiB.
- The limit on written bytes first applied to all statements of a worker together, and four concurrent updates all failed. It now applies to each, and the
  final prepares take turns.
- Each partition had one applied record in flight, so a backup had a dozen before any other write. At 1,000 writes a second from 16 clients, the
  queue grew to 1.8 s. A worker now has two.
- A statement learns that it is large by trying. With the budget of a medium request, that attempt delayed others by 60 ms, so it now has that of a small one.

## Result

`python3 -m benchmarks.large_statements --runs 1` on 32 quiet cores, with a million rows. Each figure is one run. The target for other keys is 25 ms.

| Statement | tessdb, s | PostgreSQL, s | Longest delay of other keys, ms |
|---|---|---|---|
| `COPY` | 1.83 | 1.19 | 15 |
| `UPDATE` | 0.67 | 3.70 | 14 |
| `DELETE` | 0.66 | 0.51 | 25.5 |
| `UPDATE` of a unique column | 2.22 | 4.54 | 32 |
| `INSERT` of a series | 1.52 | 2.53 | 78 |
| `UPDATE` with a function | 3.35 | 3.24 | 100 |
