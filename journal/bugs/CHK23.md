# CHK23: FOR UPDATE failed its commit for rows that it had only read

- **Found by:** the tester of this round's fixes (a model). It is a regression of the fix of [TXN22](TXN22.md).
- **Symptom:** 40001 after a write of a row beyond the `LIMIT`, outside the condition, of another table of a join, or rolled back.
- **Cause:** a query locks all rows that it reads, and the commit checked all of them. Any revoked lock of the gateway failed it too.
- **Fix:** a check counts only once its query has returned the row. That is known from the primary key in the output, or because the
  query has returned all locked rows. A rollback removes it. The gateway's lock counts as lost only if that row's lock was taken.
- **Open:** for a join, and for a query without its key that omits rows, only the selected values are validated, as in 0.5.0. A compiled
  call checks the row of its first source if it reads by a key.
- **Cost:** none.
- **Test:** `test_write_of_a_row_that_was_only_read_does_not_fail_a_locker`.
