# TEST5: the checkers ignore the first 3 s of a split

- **Found by:** the reviewer of the tests (a model).
- **Symptom:** both sides could commit during that time (HIST9).
- **Fix:** both checkers report a commit of one side between two commits of the other, from the start of the split. Scans,
  outcome queries and schema changes count as service. The simulator passes its 3 s splits to the checker. TEST6 bounds the time to a refusal.
- **Test:** `CheckerTest.FindsAlternatingCommitsBeforeTheRefusalTimeout` and `test_history_checker.py`.
