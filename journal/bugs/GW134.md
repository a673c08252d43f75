# GW134: a write that returns a column many times exceeds a gateway's memory limit

- **Found by:** the tester of the SQL fixes (a model).
- **Symptom:** with a control group of 256 MiB, an `UPDATE` of 40,000 rows that returned a column of 200 bytes 50 times took 571 MiB.
  So did a `WITH` query whose main query repeated the column, which had failed with 53200 before the fix of GW132.
- **Cause:** a write that returns only columns commits without a dry run. Its output is then copied without a check, because the
  statement must not fail any more, but the reservation of RES60 covers only the reply, which has each column once.
- **Fix:** a write has a dry run if its output, or that of the main query, repeats a column of variable size or has more than four
  other repetitions. An output that is too large then fails with 53200 or 54000 before the commit.
- **Twins:** a repetition inside the `WITH` query is fixed too. A column of a joined table was already checked with the join.
- **Checked without a finding:** without repetition, the tester's 14 unfetched results of 12 MB reached 250 to 255 MiB of 256, which is within the limit.
  The aggregates of a main query are computed after the commit, but equal ones are shared, so they copy a value at most twice. With 120 of them over
  15 MB, 6 and 12 sessions that fetched nothing took 181 to 183 MiB of 256. A dry run for such statements changed nothing (181 to 192 MiB) and was not kept.
  `test_aggregates_of_a_write_stay_within_the_memory_limit` has that case.
- **Cost:** such a statement takes one more round trip, and its output is limited to 64 MiB. As a range write, it shares the
  remainder of GW29.
- **Test:** `test_write_with_large_output_is_refused_before_its_commit` in `tests/gateway/test_session_memory.py`. Without the fix,
  three of its cases take 423 to 444 MiB of 256; `joined_column` passes.
