# TEST25: two placement scenarios have wide limits

- **Found by:** the reviewer of the tests (a model).
- **Symptom:** a drain could take 15 s, and a copy could run at a quarter of its rate.
- **Fix:** 1 s, and the computed rate within 10%.
- **What it showed:** the drain missed 1 s in half of 40 runs with other seeds. Scans that arrived during the first second of a
  long one timed the switch out, and it was retried only every 4 s. A scan that has been open for 2 s now cancels that timeout.
- **Test:** `DrainWaitsForAnOpenScan` and `CopiesOfOneNodeShareOneRate` of `PlacementScenarioTest`.
