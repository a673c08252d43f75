# DOC11: a large UPDATE delays other clients by more than 350 ms

- **Found by:** the developers (models), who recorded it in `journal/large_writes.md`.
- **Symptom:** while an `UPDATE` of three unique columns in 32,000 rows ran and was refused with 54000, another client's
  single-row insert waited 0.58 to 1.13 s, in 9 of 9 runs with a share of 512 MiB.
- **Cause:** the long waits were lock waits. The write locked rows in its first round and held them through four more executions.
  Tables share the lock of a partition key value, and the other client's IDs are those of updated rows.
- **Fix:** a large dependent write first runs without locks, for up to eight rounds. If it exceeds a limit there, it takes no lock.
  If it has fetched up to 4.5 MiB, it then takes all locks in one round. Test: `LargeRequestTest.WriteThatExceedsALimitTakesNoLock`.
- **Result:** in three alternating pairs of runs on a busy host, the longest insert took 0.76 to 1.12 s instead of 1.75 to 2.1 s. The
  refusal took about 5 s instead of 3.4 s.
- **Second fix:** each execution with 224,000 accesses still blocked its worker for 0.35 to 0.52 s. The statement now runs in
  [slices](../sliced_transactions.md). Test: `test_inserts_during_update_of_three_unique_columns`.
- **Rejected:** a refusal from the number of missing entries. A safe lower bound on their size is below the limit for most such
  statements. A broadcast write would hold all locks until its commit. Locks for each table would change the log format, and cost the
  main job a lock for each table of a subscriber.
- **Fixed on the way:** each fetched row reserved 1 KiB, which took all free memory and failed the other client's insert. These
  reservations now take at most 1/16 of the free memory in each step.
- **Cost:** see [RES40](RES40.md).
