# CHK52: `UPDATE ... FROM` repeats a lateral call for each target row (open)

- **Found by:** the tester of the fixes (a model). Release 0.5.0 has it too.
- **Symptom:** `UPDATE ... FROM account, LATERAL charge(...)` charges each account once for each row of the target.
- **Test:** `chk52_*.py` is expected to fail. No fix was tried.
