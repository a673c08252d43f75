# LIN2: the reply of an undone write is returned

- **Found by:** the tester of recorded histories (a model).
- **Symptom:** after a split and a restart, `get_outcome` said `aborted` with a successful result. After two splits, `execute` returned `ok` for an
  aborted ID, or the values of an undone execution.
- **Cause:** undoing an outcome left its reply in the session's queue, where a later reply was meant to hide it. That one can be absent (a trimmed
  record on disk), and undoing a repeated call cleared all hiding replies of the session.
- **Fix:** undoing an outcome erases its reply and no other, so a sequence has at most one. Installing a snapshot drops the replies that have no outcome
  or a later reply, and a reply whose status contradicts the outcome is not returned.
- **Remainder:** a checkpoint of 0.5.0 can pair a commit with the successful reply of an undone execution, which nothing in it distinguishes. That takes two
  faults and the upgrade within `result_retention`. Dropping all replies of such checkpoints was rejected, because every upgrade would lose true results.
- **Cost:** none for the main job. An undo searches the reply once.
- **Tests:** `RepeatedReplyTest`, `OutcomeTableTest.RevocationRemovesItsOwnReplyAndNoOther` and `DropsTheUndoneRepliesOfAnEarlierRelease`. The history
  checker now compares the status, epoch and values in each outcome with the final ledger, in the simulator and on real processes.
