# DRV6: a branch that is not chosen fails its statement

- **Found by:** the driver tester (a model).
- **Symptom:** `CASE WHEN kind = 'number' THEN r.value::int END` failed with 22P02 for other kinds.
- **Cause:** the gateway computes the arguments of a pushed-down expression before the cluster chooses the branch.
- **Fix:** the step keeps the error, and replaces the argument by a division by zero. If the cluster reaches it, the
  gateway reports the kept error. Constants that PostgreSQL evaluates while planning still fail at once.
- **Twins:** `COALESCE`, `AND`, `OR`, `DO UPDATE`, scans, and one-request statements, which then run as several
  requests.
- **Cost:** none unless an argument fails.
- **Test:** `test_only_a_chosen_branch_fails_its_statement`, which fails with 0.3.0.
