# TEST8: planner tests expect all commits on one rack

- **Found by:** the tester of the test suite (a model).
- **Symptom:** examples required the plan of MEMB7, and the loss of a vote after an overflow. The property test checked witnesses only
  if the arbitrator had answered.
- **Fix:** `ViewInvariantsTest.HoldForRandomFacts` requires a safe ack set in every plan. The examples now drain the rack first, and a new
  one requires the wait for a silent rack.
- **Cost:** none.
- **Test:** the property test and `ViewPlannerTest.AbsentNodeVotesAfterAnOverflow` failed with the former planner.
