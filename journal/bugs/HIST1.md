# HIST1 = GW10: a gateway keeps the schema of a lost epoch

- **Found by:** the history tester and the SQL tester (models).
- **Symptom:** after a cluster recovery and a new `CREATE TABLE`, a running gateway stored and returned values in the
  wrong columns.
- **Cause:** schema versions and table IDs counted on from the recovered catalog, so those of lost changes were issued
  again.
- **Fix:** the coordinator logs its generation with the change, and the catalog stores that of its last change. A change
  skips 4,096 numbers for each generation in between. At each multiple of 2,048 it waits until its catalog is durable,
  which bounds the lost numbers of a generation. Records without a generation replay as before. A change that would
  overflow 32 bits is refused.
- **Twins:** HIST2, HIST3, `SchemaSnapshot::sequence_ids`, `FinishIndex::id`, `DropIndex::unfinished_id`, the hint cache
  and the catalog of an optimistic transaction compare the same numbers, which are now unique. An `unchanged_since`
  above the current version now fails with `kConflict`. Row versions are in ENG1, ENG15 and ENG16, and transaction IDs
  in CHG4.
- **Cost:** 4 bytes in the record of a change and in the catalog. One change in 2,048 versions or IDs waits for a
  durable epoch.
- **Test:** `SchemaChangeTest.ChangeSkipsTheNumbersOfEachRecovery` and `ChangesStayWithinTheMarginOfADurableCatalog`;
  `CatalogTest.NumbersOfLostChangesAreNotReused` has three recoveries in a row.
- **Rejected:** the generation in the high bits, which would limit both the restarts and the changes between two of
  them.
