# CHK51: the second `FOR UPDATE` of a row gets no check at the commit

- **Found by:** the tester of the fixes (a model). Release 0.5.0 has it too.
- **Symptom:** an earlier `FOR UPDATE` reads a row without returning it, or is rolled back. After a later one, a write passes the lock, and the owner still commits.
- **Cause:** only a new lock got a check, and the first query had discarded the checks of the rows that it did not return.
- **Fix:** the planner adds the primary keys of the locked tables to the hidden output values. At the end of the query, each returned
  row that is locked and has no check gets one. That also covers joins and queries that omit the key (KB16).
- **Rejected:** keeping the first query's checks. A write between the two queries would then fail the owner for no reason.
- **Cost:** one more request if a query locks a row again without a check. A write that passes the lock of a joined row now fails the owner.
- **Compiled calls:** the reply does not tell which rows a query has returned, so each row that it has read and locked gets a check.
- **Tests:** `test_write_that_passes_a_row_lock_fails_its_holder`, `chk51_*.py`.
