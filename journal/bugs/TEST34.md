# TEST34: the differential test accepts any operation for a unique key violation

- **Found by:** the tester of the test suite (a model).
- **Symptom:** ENG18 passed.
- **Cause:** the model named no operation.
- **Fix:** it names the first violating one, and every failure must match exactly.
- **Test:** the differential test fails on 0.3.0 with one of its two seeds.
