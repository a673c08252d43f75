# SCL4: insertions exhaust the memory of a backup's scan

- **Found by:** the tester of scale (a model).
- **Symptom:** under `charging`, a model of a backup of 15 minutes on hosts of 16 GiB failed with `out_of_memory` at its very end.
- **Cause:** each inserted row cost a before-image of about 210 bytes, which stayed after its deletion. The error showed only when the cursor reached that table.
- **Fix:** once the scan's epoch is closed, an inserted row is recognized by its version. Other images have half of the overhead. A failed table fails the scan at its next page.
- **Cost:** none.
- **Test:** `RowStoreTest.ScanNeedsNoMemoryForRowsThatAreInsertedAfterItsEpoch`.
