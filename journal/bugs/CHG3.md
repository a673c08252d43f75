# CHG3: a backup fails at the intended size and write rate

- **Found by:** the tester of the charging service (a model).
- **Symptom:** at 1/32 of the scale, the before-images exceeded their limit after 1 s of 10 s.
- **Cause:** the first write to a row copied all of it.
- **Fix:** an update saves only the columns that it overwrites. The image is completed from the stored row when it is read,
  or before the row is replaced or erased.
- **Twins:** `export`, `scan` and index builds use the same code.
- **Cost:** while a scan is open, one more map lookup for each write. The full size was not run.
- **Test:** `RowStoreTest.ScanKeepsOnlyTheOverwrittenColumnsOfWideRows`. It fails without the fix.
- **Limit:** traffic that erases or rewrites whole rows can still reach the limit; nothing spills to disk.
