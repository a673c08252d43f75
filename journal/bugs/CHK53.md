# CHK53: a lateral call before a join misses the earlier rows of its `INSERT` (open)

- **Found by:** the tester of the fixes (a model). Release 0.5.0 has it too.
- **Symptom:** a function that counts the rows of the target returns 1, 1, 1, 1 instead of 1, 2, 3, 4.
- **Test:** `chk53_*.py` is expected to fail. No fix was tried.
