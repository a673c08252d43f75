# TEST12: the write of all keys is repeated without load

- **Found by:** the reviewer of the tests (a model).
- **Symptom:** the starvation of a wide write passed.
- **Fix:** one attempt, under load.
- **Test:** seeds 1 to 1,000 of the simulator.
