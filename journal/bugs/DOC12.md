# DOC12: an index build that does not fit makes other inserts fail

- **Found by:** the developers (models), who recorded it in `journal/large_writes.md`. A tester (a model) ran the attempts
  below.
- **Symptom:** while a `CREATE INDEX` on 80,000 rows reached a memory limit of 32 MiB, 24 of another client's 125 inserts
  into another table failed as out of memory; 20 in a second run. The build itself failed after 0.5 s.
- **Cause:** a build stopped only above the limit, and its entries count until the client has dropped it and they are freed.
- **Fix:** it stops while 1/32 of the worker's limit is free, but at most 32 MiB.
- **Cost:** an index that needs that last memory fails.
- **Test:** `test_inserts_during_index_build_beyond_memory_limit`.
