# CHK53: a lateral call before a join misses the earlier rows of its `INSERT`

- **Found by:** the tester of the fixes (a model). Release 0.5.0 has it too.
- **Symptom:** a function that counts the rows of the target returns 1, 1, 1, 1 instead of 1, 2, 3, 4.
- **Cause:** the executor finished each source for all rows before it began the next one.
- **Fix:** the row of each volatile lateral call passes all later sources before the next call, if that can be observed: in a write of one
  row at a time, in a subquery, under a `LIMIT`, or beside another effect. A table without a key is still read once.
- **Cost:** in those statements, a later table with a key takes a request for each row instead of one for all.
- **Tests:** `test_lateral_call_sees_the_earlier_rows_of_its_insert`, `chk53_*.py`.
