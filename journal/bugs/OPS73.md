# OPS73: `cluster stop` succeeds while a node behind a rejecting firewall runs

- **Found by:** the tester of the fixes (a model).
- **Symptom:** the command exits with 0, and the node keeps running.
- **Cause:** read: a refused connection counts as a stopped process, even if it never answered.
- **Status:** open; no fix has been attempted.
- **Test:** `test_scripts.py` in `tests/known_issues` runs its script, which is expected to fail.
