# TEST12: the write of all keys is repeated without load

- **Found by:** the reviewer of the tests (a model).
- **Symptom:** the starvation of a wide write passed.
- **Fix:** one attempt, under load.
- **Still open:** in 1 of about 5,000 seeds the write fails, because the load keeps a log memory of about 10 KiB full. A refused
  transaction does not keep its turn.
- **Test:** seeds 1 to 1,000 of the simulator.
