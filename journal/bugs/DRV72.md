# DRV72: a pooled client gets another client's epoch

- **State:** open for transaction pooling; the gateway cannot fix it.
- **Found by:** the tester of the clients (a model).
- **Symptom:** through PgBouncer's transaction pooling, `tessdb_epoch_status(tessdb_last_commit_epoch())` said `durable` for a
  pending write, in 3 of 3 trials. The epoch was that of another client's write.
- **Cause:** the epoch belongs to the session, and PgBouncer hands the session to another client after each transaction.
- **Why no fix is possible:** PgBouncer 1.18 sends nothing when it switches clients, so the gateway receives the same bytes from two
  clients as from one. Forgetting the epoch after each transaction would break the documented use without a pool.
  PostgreSQL's `lastval()` has the same limit. docs/sql_applications.md names the two forms that work in a pool.
- **Twin, fixed:** `DISCARD ALL`, which session pooling sends between clients, kept the epoch. It costs nothing.
- **Tests:** `test_pooled_client_gets_the_epoch_of_its_own_write` is expected to fail with transaction pooling.
  `test_next_client_of_a_pooled_session_has_no_epoch` fails without the fix of the twin.
