# TEST11: the survival check repeats its write

- **Found by:** the reviewer of the tests (a model).
- **Symptom:** a needless seal passed if the workers were slow.
- **Fix:** one attempt. Requests now wait while a replica catches up (DOC4).
- **Test:** seeds 1 to 1,000 of the simulator.
