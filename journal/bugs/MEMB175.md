# MEMB175: after a declaration, a commit whose epoch is `lost` is present

- **Found by:** the tester of the fix of MEMB170 (a model). The bug is older than that fix.
- **Symptom:** writes were in flight as a rack was cut off, and the serving side was then declared stopped. All 6 rows whose epochs were
  `lost` were present, so an application that repeats them applies them twice. In one random run, a transaction that had failed with a
  definite error was present too.
- **Cause:** the remaining primary had executed the write, and committed that record in the view of the declaration. Meanwhile the client had resent it to the other side, which
  executed it in a later epoch and acknowledged that one.
- **Fix:** in that view, a primary discards its own uncommitted records. Only it answers clients, so nobody has seen them, unless its backup has relayed a vote or decision.
  It keeps the log up to the last relay.
- **Remainder in 0.4.0:** a multi-partition write in flight, and the earlier uncommitted writes of its partitions. With two rows in each insert, 2 of 6 runs still had such a commit.
- **Why the remaining rack cannot decide that:** in run 1 the backup receives the decision and relays it, the client gets its result, and the other side loses power at that instant.
  P1 requires the commit. In run 2 the batch is lost, and the other side executes the write again later. The remaining rack sees the same in both. A query of the transaction ID is exact in both.
  Without relays, every multi-partition write would take one more hop for each step, and the remaining rack would still complete the prepared transactions whose votes are committed. That was not built.
- **Cost:** a discarded write is also gone if the other side has acknowledged it in the epoch of the split, like that side's other commits of that epoch ([OPS44](OPS44.md)).
  The tester of this fix (a model) saw up to 5 `durable` epochs with missing rows, and up to 3 before it, on a busy host. Eight later runs had 0 or 1.
- **Fix of the remainder:** if a remaining log has such a write, the later epochs are `unknown` ([epoch statuses after a fork](../history_forks.md)).
- **Tests:** `test_epoch_statuses_and_outcomes_agree_with_the_rows` and `ForkScenarioTest`.
