# CHK10 and CHK11: two gaps in the privileges on sequences

- **Found by:** an independent tester of the fix of [ACL4](ACL2.md) (a model).
- **Symptom:** a restricted user with all privileges on a table could no longer import values of its serial column (CHK10). A user with `INSERT` stored the next
  generation in a sequence, which then skipped no margin after a recovery (CHK11).
- **Cause:** the nodes recognized only the reservation among the library's writes of a sequence. They accepted the next generation, because a client can learn of it first.
- **Fix:** the import's advance needs `UPDATE`, as `setval` does. A generation that the worker has not seen gets a refusal that the library retries.
- **Cost:** an import of serial values needs `UPDATE` beside `INSERT`.
- **Tests:** `GrantCheckerTest.SequenceOnlyAdvances`, `RequiredGrantsTest`, and both scripts.
