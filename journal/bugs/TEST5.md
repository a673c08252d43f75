# TEST5: the checkers ignore the first 3 s of a split

- **Found by:** the reviewer of the tests (a model).
- **Symptom:** both sides could commit during that time (HIST9).
- **Fix:** both checkers report a commit of one side between two commits of the other, from the start of the split. Scans,
  outcome queries and schema changes count as service. Both report a call of the losing side that lasts 3 s of the split.
  The simulator passes each split between two sides to the checker, up to its heal or the next fault.
- **Test:** `CheckerTest.FindsAlternatingCommitsBeforeTheRefusalTimeout`, `FindsACallThatTheLosingSideDoesNotRefuse` and `test_history_checker.py`.
