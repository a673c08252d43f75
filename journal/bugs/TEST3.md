# TEST3: the simulator's monitor excuses unsafe ack sets

- **Found by:** the tester of the test suite (a model).
- **Symptom:** MEMB7 and most cases of DISK5 passed the simulator.
- **Cause:** any received `DrainCommand` exempted its process, that of the arbitrator all ack sets, and only a change from safe to unsafe was reported.
- **Fix:** the monitor checks every view. It exempts only nodes that the view lists as lost, and requires a cause for each. A dry run or a
  failed declaration is no cause.
- **Cost:** none.
- **Test:** with the former planner, 32 of seeds 1 to 100 failed under this check and that of TEST4.
