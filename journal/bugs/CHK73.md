# CHK73: a consumer could not return to 0.5.0 before the finalization (fixed)

- **Found by:** a tester of recent fixes (a model), as a regression of [GEO18](GEO18.md).
- **Symptom:** the new `tessdb archive` ran once beside an open `TRUNCATE`. That of 0.5.0 then failed at each start: "the rows of subscription ... are malformed".
- **Cause:** the resume point was stored with its staged writes whatever the active version.
- **Fix:** below active version 6, the resume point stays before a staged table.
- **Cost:** the fix of GEO18 applies only after `cluster finalize`.
- **Test:** `EpochMergerTest.ResumePointPassesAStagedTableOnlyAfterTheFinalization`.
