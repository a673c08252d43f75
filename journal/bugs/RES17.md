# RES17: an index predicate is charged to no step limit

- **Found by:** the tester of the clients (a model).
- **Symptom:** one `INSERT` stalled other clients for 9 s.
- **Cause:** predicates ran only when the write was applied.
- **Fix:** see ENG7 and ENG8, also for the cost.
- **Test:** `WorkLimitsTest.ChargesIndexPredicatesToTheWrite`.
