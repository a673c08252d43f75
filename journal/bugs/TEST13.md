# TEST13: failed final checks run again

- **Found by:** the reviewer of the tests (a model).
- **Symptom:** a view change or an outage in a healthy cluster passed.
- **Fix:** one attempt.
- **Test:** seeds 1 to 1,000 of the simulator.
