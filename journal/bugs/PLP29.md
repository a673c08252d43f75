# PLP29: lock_timeout and idle_in_transaction_session_timeout had no effect

- **Found by:** the tester of routines (a model).
- **Symptom:** an `UPDATE` passed a lock instead of failing with 55P03, and an idle block committed long after its timeout.
- **Cause:** both settings were only stored.
- **Fix:** the waits for the gateway's locks and for advisory locks end with 55P03, `FOR UPDATE` polls for its lease, and
  an idle block ends its session with 25P03.
- **Open:** a write that waits within the cluster does not say why, so `lock_timeout` does not bound it. PL/pgSQL still ignores
  `SET lock_timeout`.
- **Cost:** a program that set a short `lock_timeout` now gets the errors that it asked for.
- **Tests:** `test_lock_timeout_ends_the_wait_for_a_row` and `test_idle_block_ends_at_its_timeout`.
