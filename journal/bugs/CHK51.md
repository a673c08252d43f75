# CHK51: the second `FOR UPDATE` of a row gets no check at the commit (open)

- **Found by:** the tester of the fixes (a model). Release 0.5.0 has it too.
- **Symptom:** an earlier `FOR UPDATE` reads a row without returning it, or is rolled back. After a later one, a write passes the lock, and the owner still commits.
- **Test:** `chk51_*.py` is expected to fail. No fix was tried.
