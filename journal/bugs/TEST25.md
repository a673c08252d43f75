# TEST25: two placement scenarios have wide limits

- **Found by:** the reviewer of the tests (a model).
- **Symptom:** a drain could take 15 s, and a copy could run at a quarter of its rate.
- **Fix:** 1 s, and the computed rate within 10%.
- **Test:** `DrainWaitsForAnOpenScan` and `CopiesOfOneNodeShareOneRate` of `PlacementScenarioTest`.
