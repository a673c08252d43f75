# RES12: open scans take a node to twice its share

- **Found by:** the limits tester (a model).
- **Symptom:** 16 scans of 12 tables took 1,021 MiB of a share of 512 MiB.
- **Cause:** each target of each scan had the whole `scan_memory_bytes`.
- **Fix:** all scans of a partition share it, and the one with the most before-images fails.
- **Twin:** the programs and parameters of the targets were not counted. Beyond 8 MiB for each partition they now count
  toward the same limit, and a failed scan frees them. Test: `ScanTest.ProgramsCountTowardTheLimit`.
- **Cost:** concurrent scans reach the limit sooner. CHG3 has made the images of updates much smaller.
- **Test:** `ScanTest.ScansShareOneLimitForTheColumnsThatWritesReplace`.
