# TEST14: the survival check waits for the promotion

- **Found by:** the reviewer of the tests (a model).
- **Symptom:** requests that failed during a promotion passed.
- **Fix:** the write starts at the heal. It waits only if the peers died before the heal, because no node serves then and
  requests fail by design.
- **Test:** seeds 1 to 1,000 of the simulator.
