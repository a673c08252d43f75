# OPS45: two opposite declarations skip to the same numbers (open)

- **Found by:** the tester of the fixes to the operator's tools (a model).
- **Symptom:** each rack was recovered in turn by declaring the other. When the first returned with its disks, its history
  replaced 500 durable rows.
- **Cause:** the skip of OPS20 is a constant, and both racks started from the same view.
- **Fix:** none was attempted. Each such recovery needs a random ID in the view, and a process must reject views of another
  one. Erasing a declared process's data directory avoids the loss.
- **Test:** `test_second_declaration_supersedes_the_history_of_the_first`, expected to fail.
