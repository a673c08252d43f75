# DISK31: a group cannot go offline after a false return from its seal

- **Found by:** the tester of the fixes (a model).
- **Symptom:** when the last replica with a full disk died, no group committed.
- **Cause:** the false return of DISK30 left the seal in the state "resumed". It was never released.
- **Status:** fixed with DISK30 (8aba2bb), which the tester confirmed.
- **Test:** that of DISK30.
