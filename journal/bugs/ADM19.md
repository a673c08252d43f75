# ADM19: a rejected row exhausts the sequence

- **Found by:** the tester of the operator's tools (a model).
- **Symptom:** after `import` had rejected the key 2147483647, every `INSERT` failed.
- **Cause:** the sequence advanced to the highest value of a chunk before any row was written.
- **Fix:** `SequenceAdvancer` uses the highest value whose row passes a dry run. At the end it advances again, which
  covers rows whose dry run has failed wrongly, and an advance that a promotion has undone. A row that conflicts only
  with another row of its chunk can still count.
- **Also considered:** advancing only after the rows, which lets concurrent inserts take their values.
- **Cost:** one dry run for each chunk that raises the maximum.
- **Test:** `test_sequence_continues_after_the_stored_rows`.
