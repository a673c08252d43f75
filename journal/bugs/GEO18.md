# GEO18: an open `TRUNCATE` expired a subscription that kept up (fixed for small staged tables)

- **Found by:** the tester of sites (a model).
- **Symptom:** an idle session had an open `TRUNCATE` while the log passed its retention limit. A consumer that was 0.3 s behind got `kExpired` at its next start.
- **Cause:** the rows of a staged table belong to the transaction that publishes it, so the resume point stayed before that table's creation.
- **Fix:** the resume point has the staged writes, up to 512 KiB, and is stored with them in the rows that hold its marks. The library of 0.5.0 fails to decode such a point, and so cannot omit those rows.
  An archive still starts a backup's changes at the last epoch without a staged table.
- **Open:** with more staged rows, the point stays behind as before. An open cursor is not affected.
  - Storing them all needs rows that a consumer may not insert, and doubles the memory of each bulk load.
  - Scanning the staged table when the cursor opens gives its rows only until the commit. Afterwards the state at that commit is gone, so the old log is still needed.
  - Aborting the transaction would break the promise that a subscription stops no commit.
- **Cost:** while a table is staged, each batch copies up to 512 KiB, and each acknowledgement writes them.
- **Tests:** `test_rows_in_a_staged_table_retain_no_log`, whose larger case is expected to fail, the script of GEO18, and `test_open_truncate_retains_no_log_and_its_rows_appear_at_its_commit`.
