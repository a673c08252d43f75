# DOC11: a large UPDATE delays other clients by more than 350 ms

- **Found by:** the developers (models), who recorded it in `journal/large_writes.md`. A tester (a model) ran the attempts
  below.
- **Symptom:** while an `UPDATE` of three unique columns in 32,000 rows ran and was refused with 54000, another client's
  single-row insert waited 0.58 to 1.13 s, in 9 of 9 runs with a share of 512 MiB. The refusal took 3.5 s in the one run
  that timed it. The recorded waits of 1.7 to 3.5 s and the refusal after 9.2 s did not repeat.
- **Suspected cause:** the 350 ms apply to one execution at one limit, but a worker executes the parts of all its partitions
  in succession.
- **Status:** open. Shown by `test_inserts_during_update_of_three_unique_columns` in
  `tests/known_issues/test_statement_limits.py`. The busy machine explains only a part: during inserts of 0.60, 0.98 and
  1.13 s, all threads of the nodes, the gateway and the client together waited 0.36, 0.44 and 0.54 s for a core.
- **Attempt:** the long waits are lock waits. Tables share the lock of a partition key value, and the other client's IDs are those of
  updated rows. With other IDs, the longest wait was 0.33 s (8b086cf), which is one execution. The gateway makes such an update return
  the new unique values, so it cannot become a broadcast write. Ending the waits needs locks for each table, which changes the log
  format and costs the main job a lock for each table of a subscriber. That was not built, and `docs/limits.md` now states the wait.
- **Fixed on the way:** each fetched row reserved 1 KiB, which took all free memory and failed the other client's insert. These
  reservations now take at most 1/16 of the free memory in each step.
- **Build:** the figures are from c2b5e71, on a busy machine.
