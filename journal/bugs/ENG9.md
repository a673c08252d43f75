# ENG9: the timeout of `run_optimistic` does not cover its catalog fetch

- **Found by:** the engine tester (a model).
- **Symptom:** a timeout of 200 ms took 6.3 s.
- **Cause:** the fetch used the default timeout.
- **Fix:** all steps of a call share one deadline, also without `run_optimistic`.
- **Cost:** none.
- **Test:** `OptimisticRunnerTest.TimeoutCoversTheCatalogFetch`.
