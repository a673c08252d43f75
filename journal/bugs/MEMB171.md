# MEMB171: a declared rack returns with a higher view and replaces the cluster

- **Found by:** the core tester (a model).
- **Symptom:** each rack was recovered in turn by declaring the other. When the first returned, the serving nodes adopted its view, and lost 500 durable rows.
- **Cause:** the view listed only declarations of a quorum. The first rack was none, but had served through its own declaration.
- **Fix:** the view lists every declaration of a data node, so the two histories diverge and the returning processes exit.
- **Cost:** processes that have declared the other side, and were then declared themselves, rejoin only with erased directories.
  `DeclarationTest.NumbersOfDiscardedViewsAndGenerationsAreNotReused` now expects that.
- **Test:** `test_rack_with_a_higher_view_does_not_replace_a_later_declaration`.
