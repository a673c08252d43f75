# DOC12: an index build that does not fit makes other inserts fail

- **Found by:** the developers (models), who recorded it in `journal/large_writes.md`. A tester (a model) ran the attempts
  below.
- **Symptom:** while a `CREATE INDEX` on 80,000 rows reached a memory limit of 32 MiB, 24 of another client's 125 inserts
  into another table failed as out of memory; 20 in a second run. The build itself failed after 0.5 s.
- **Suspected cause:** the backfill may use all free memory, and its entries count until they are freed.
- **Status:** open. Shown by `test_inserts_during_index_build_beyond_memory_limit` in
  `tests/known_issues/test_statement_limits.py`.
- **Build:** the figures are from c2b5e71, on a busy machine.
