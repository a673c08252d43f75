# OPS44: a declaration without a recovery reuses discarded epochs

- **Found by:** the tester of the fixes to the operator's tools (a model).
- **Symptom:** a rack was cut off and kept its memory. After the serving side was declared stopped, an epoch of that side
  became `durable`, although its rows were gone.
- **Cause:** the rack continued the same generation, and only a generation's end could mark epochs as lost.
- **Fix:** the declaration ends the generation ([MEMB170](MEMB170.md)). A partition that is cut off no longer follows its leader's
  announcements, which would have hidden the discarded epochs.
- **Failed attempt:** a range of discarded epochs within the generation, which avoided the reload. It caused MEMB170.
- **Unavoidable:** the epoch in which the rack was cut off stays `durable`. Run 1: the other side was destroyed at that moment,
  and the epoch has acknowledged commits, which P1 keeps. Run 2: it went on to commit in the same epoch. The rack sees the same.
  A query of the transaction ID is exact in both.
- **Test:** `test_declaration_that_continues_from_memory`, with the leader on either side. `test_durable_epochs_have_no_missing_rows`
  shows the unavoidable part, and is expected to fail.
