# OPS84: an upgrade from 0.1.0 with an absent process refuses every login

- **Found by:** the tester of the operator's tools (a model).
- **Symptom:** `status` and `declare-stopped` failed with `password authentication failed`, so no command ended the wait.
- **Cause:** the fix of EXT12 exempts views of version 1, but the conversion of such a view gave it the current version.
- **Fix:** the converted view keeps version 1 until the recovery, like those of other releases.
- **Cost:** none.
- **Test:** `test_admin_logs_in_before_a_cluster_of_0_1_0_serves`. It fails without the fix.
