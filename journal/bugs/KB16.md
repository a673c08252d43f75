# KB16: `NOWAIT` and `SKIP LOCKED` did not see an uncommitted `UPDATE` (partly fixed)

- **Found by:** the reviewer of the documents (a model).
- **Symptom:** one worker claims a job with a plain `UPDATE` in a block, and another gets the same job.
- **Cause:** a write on whose row no result depends takes no lock, so that concurrent `SET n = n + 1` never wait.
- **Fix:** a block marks each row that it writes by its primary key in the gateway's lock table. A mark delays nobody, and both clauses
  treat it as a lock. A rollback to a savepoint removes it. [CHK51](CHK51.md) extends the check of a lost lock to joins.
- **Cost:** an entry of the lock table for each written row, and no request.
- **Open:** the writes of other gateways, range writes and writes by a unique key. The result is still serializable: the blind write
  commits after the locker. An exclusive lease for each write would make them visible, but would serialize all writers of a hot row, which
  the documents promise not to do. A lease that delays nobody needs a new mode in the protocol, and has not been tried.
- **Tests:** `test_locking_clauses_see_an_uncommitted_write`, `kb16_*.py`. `test_locking_clause_sees_a_write_of_another_gateway` is expected to fail.
