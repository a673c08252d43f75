# GW65: an unfinished index makes every staged `TRUNCATE` fail

- **Found by:** the tester of clients and connectors (a model).
- **Symptom:** 40001 for as long as the index was unfinished.
- **Cause:** the indexes of the staged table are ready, and the replacement required equal definitions including that flag.
- **Fix:** the replacement ignores the flag, and keeps that of the staged table. A large `COPY` shares the code.
- **Cost:** none.
- **Test:** `test_statements_with_an_unfinished_unique_key`.
