# DRV72: a pooled client gets another client's epoch

- **Found by:** the tester of the clients (a model).
- **Symptom:** through PgBouncer's transaction pooling, `tessdb_epoch_status(tessdb_last_commit_epoch())` said `durable` for a
  pending write, in 3 of 3 trials. The epoch was that of another client's write.
- **Cause:** the epoch belongs to the session, and PgBouncer hands the session to another client after each transaction.
- **Fix:** the gateway notices the change of the client, and the function then fails ([pooled sessions](../pooled_sessions.md)).
- **Twin, fixed:** `DISCARD ALL`, which session pooling sends between clients, kept the epoch. It costs nothing.
- **Tests:** `test_pooled_client_gets_the_epoch_of_its_own_write` fails without the fix.
  `test_next_client_of_a_pooled_session_has_no_epoch` fails without the fix of the twin.
- **Open, without a fix:** a pool that restores no parameter. The gateway then receives the same bytes from two pooled clients as from one
  direct client, for which the manual promises the epoch. So it must either answer both or refuse both.
- **Rejected:** returning the last epoch of all sessions of the user, which is never too early. After a recovery it would report a lost
  commit as durable, or a durable one as lost.
