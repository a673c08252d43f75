# TEST2: the simulator restarts every node before it checks the history

- **Found by:** the tester of the test suite (a model).
- **Symptom:** a commit that was only on the lost nodes passed.
- **Fix:** in one seed of eight, some nodes stay stopped during all faults. As soon as the cluster has committed a write of every key, their peers are erased
  before the final checks. This found MEMB60 and MEMB63. `--takeover` does that in every seed.
- **Cost:** none.
