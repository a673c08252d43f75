# CHK82: a fixed number of sessions with conflicting writes is refused as an overload

- **Found by:** a tester of the round's fixes (a model). It is a regression of the fix of [OVL7](OVL7.md).
- **Symptom:** of 100 sessions that updated three shared rows with a timeout of 60 s, about 90 failed with `overloaded`. So did most of one batch of 1,000 such writes.
- **Cause:** the [conflict queue](../conflict_queue.md) refused its waiters once their delay had grown for 2 s. The delay of writes that arrive together grows while the queue shrinks.
- **First attempt:** refusals only while the number of waiters grows. That passes the tester's case, but refused 397 of 602 writes that arrived over 4 s, although all could
  finish within 8 s more. A finite load looks like an overload until it ends.
- **Fix:** the queue detects no overload. A waiter costs no message and no lock, so the backlog does not lower the commit rate. Half of the timeout and the queue's size bound it.
- **A related lead:** the commit of a `FOR UPDATE` owner did queue behind the writes that waited for its lease. It now passes the queue (`OwnerOfLeasesDoesNotWait`).
- **Cost:** under a lasting overload, conflicting writes wait for up to half of their timeout instead of 50 ms, and the backlog outlasts the overload by as much. With 8,000 upserts
  a second of 30 of 300 rows, it lasted about 1 s longer, at the same commit rate (one run each, on a busy machine).
- **Test:** `ConflictQueueTest.GrowingBacklogWaitsWhileItsTimeoutAllows`.
