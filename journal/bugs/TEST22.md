# TEST22: a scenario requires that the winner of a split does not commit

- **Found by:** the reviewer of the tests (a model).
- **Symptom:** the group that reached the arbitrator was not checked.
- **Fix:** that group must commit durably while the other is offline (DOC9).
- **Test:** `ScenarioTest.SplitWhileTheLeadersGroupCannotReachTheArbitrator`.
