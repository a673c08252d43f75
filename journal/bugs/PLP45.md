# PLP45: planning nested views blocks a thread

- **Found by:** the tester of SQL functions (a model).
- **Symptom:** 7 levels of views with 3 branches stopped all sessions of a thread for 11 s.
- **Cause:** each use of a view was planned twice, and so was each view within it.
- **Fix:** a statement plans each view once by itself, and once more as a subquery that all of its uses share. A view
  that is merged is still translated for each use, so merged views that refer to each other through several subqueries
  remain exponential.
- **Also considered:** yielding in the planner. It holds references into the schema cache, which another session may
  replace.
- **Cost:** none.
- **Test:** `test_planning_does_not_repeat_a_nested_view`.
