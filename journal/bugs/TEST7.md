# TEST7, TEST21, TEST23: witness log scenarios that asserted a bug or were weakened

- **Found by:** the tester of the test suite (a model).
- **TEST7:** three scenarios required a witness to drop records after a restart, a failed write or a stall. Their replacements
  (see MEMB4, DISK6 and MEMB18) inject the fault in every possible witness, and require the promotion.
- **TEST21:** `NodeThatMissedMoreThanTheLimitIsCopiedAndNeverPromotedWithAGap` is unchanged: a replica that has missed more than
  the stated limit counts as lost. `OnePartitionCanUseTheWholeLimit` now shows that the limit is real.
- **TEST23:** `LostPieceOfAWindowDoesNotMakeTheReplicaUnusable` again loses a piece during a promotion, and requires generation
  1 and no report of `kUnusable`. It also passes on 0.3.0.
- **Cost:** none.
