# MEMB244: each poll of a backfilling witness visited all of its unsynced pieces (fixed)

- **Found by:** `tessdb_sim --seed 4100022824 --restore-loss`, which exceeded its CPU time limit.
- **Cause:** `LogArchive::find_synced_end` skipped the backfilled pieces one by one, with a search for each. With pieces of 249 bytes and the default window, thousands were unsynced.
  The default piece size allows only a few.
- **Fix:** the archive records the last backfilled LSN, and searches once. No result changes, so there is no new test.
