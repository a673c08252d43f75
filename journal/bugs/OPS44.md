# OPS44: a declaration without a recovery reuses discarded epochs (open)

- **Found by:** the tester of the fixes to the operator's tools (a model).
- **Symptom:** a rack was cut off and kept its memory. After the serving side was declared stopped, an epoch of that side
  became `durable`, although its rows were gone.
- **Cause:** the rack continues the same generation, and only a generation's end can mark epochs as lost.
- **Fix:** none was attempted. Forcing a cluster recovery would discard the rack's own commits that are not durable, in the
  case that the other side never served. It needs a recovery after those commits are synced, or lost ranges within a
  generation.
- **Test:** `test_epochs_are_lost_if_a_declaration_continues_from_memory`, expected to fail.
