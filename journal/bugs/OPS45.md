# OPS45: two opposite declarations skip to the same numbers

- **Found by:** the tester of the fixes to the operator's tools (a model).
- **Symptom:** each rack was recovered in turn by declaring the other. When the first returned with its disks, its history
  replaced 500 durable rows.
- **Cause:** the skip of OPS20 was a constant, and the view with the higher number always won.
- **Fix:** the skip depends on which replica of partition 0 remains, and the view lists the views of such declarations.
  Processes whose lists have diverged ignore each other. A returning one exits if the other history is in service. If neither
  is, both wait and `status` says why. No disk is changed.
- **First case:** no row is lost any more. The tester's script still fails, because it counts that exit as a crash.
- **Twins:** a client ignores a view of a diverged history while it reaches a serving node.
- **Cost:** in groups of 3, a declaration can use 300,000 of the 16 million terms.
- **Test:** `DeclarationTest.HistoriesOfOppositeDeclarationsDoNotMerge`, and with real processes
  `test_history_of_an_earlier_opposite_declaration_does_not_return`. They replace an expected failure that required the
  later declaration to have the higher generation, which two sides without contact cannot arrange.
