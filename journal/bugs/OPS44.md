# OPS44: a declaration without a recovery reuses discarded epochs

- **Found by:** the tester of the fixes to the operator's tools (a model).
- **Symptom:** a rack was cut off and kept its memory. After the serving side was declared stopped, an epoch of that side
  became `durable`, although its rows were gone.
- **Cause:** the rack continued the same generation, and only a generation's end could mark epochs as lost.
- **Fix:** the declaration's view stops service and epochs. The next one records a range of discarded epochs after the last
  one that any partition has entered, and all partitions skip it. A partition that is cut off no longer follows its leader's
  announcements, which would have hidden the range.
- **Twins:** a client kept the catalog of the discarded history, and schema versions repeated. Both now treat the range like a
  recovery. The range does not count toward the retention of outcomes. The next recovery skips generations.
- **Unavoidable:** the epoch in which the rack was cut off stays `durable`. Run 1: the other side was destroyed at that moment,
  and the epoch has acknowledged commits, which P1 keeps. Run 2: it went on to commit in the same epoch. The rack sees the same.
  A query of the transaction ID is exact in both.
- **Limits:** a library of an earlier release ignores the range. A client that has seen a later generation of the discarded
  history is refused until it restarts.
- **Not built:** a forced cluster recovery. It would drop the only copy in memory for a disk that may be damaged.
- **Cost:** one more view for such a declaration.
- **Test:** `test_declaration_that_continues_from_memory`, with the leader on either side.
