# TEST2: the simulator restarts every node before it checks the history

- **Found by:** the tester of the test suite (a model).
- **Symptom:** a commit that was only on the lost nodes passed.
- **Fix:** partial. With `tessdb_sim --takeover`, some nodes stay stopped during all faults, and their peers are erased before the
  final checks. The first version failed in 12 of 94 runs, which led to further fixes of the witness log. Of seeds 1 to 300, 3
  still fail (155, 257 and 262 at this commit), and were not examined. So CI does not run it.
- **Cost:** none.
