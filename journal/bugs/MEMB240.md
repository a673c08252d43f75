# MEMB240: a node that skipped a view refused writes forever (fixed)

- **Found by:** `tessdb_sim --seed 3100005527`.
- **Symptom:** two live nodes refused every write with "the cluster is stopping", while the others served. `cluster stop` timed out with "the last epoch was not durable".
- **Trigger:** a node that knows of a stop is cut off. It misses the view whose leader is a restarted process, which cancels the stop, and returns in a view whose leader it knows.
- **Cause:** each node derived the cancellation from two consecutive views that it had installed. The leader ignored the node's request, and never told it.
- **Wrong guess:** the group that had just been offline, and the change of [MEMB220](MEMB220.md). Neither takes part.
- **Fix:** while no stop runs, each announcement names the first view whose stop the leader accepts. A command whose stop is cancelled fails at once and says so.
- **Test:** `NodeThatMissesTheViewOfARestartedLeaderCancelsItsStop`.

## The second seed: a check that ignored a pending exit

In `tessdb_sim --seed 3100005965`, the arbitrator completed a SIGTERM just after the faults had ended, and so released the absent voters. The check of the takeover then erased
the only live nodes of two of the three groups. Those two were a quorum, so they may have chosen a view that no other process knows, and the cluster rightly waits for a declaration.

In exactly that state, the check now requires that a process names the wait, that a declaration ends it, and that every acknowledged commit survives.
Keeping the absent voters instead was rejected: the live nodes could then not admit an arbitrator with an empty disk.
