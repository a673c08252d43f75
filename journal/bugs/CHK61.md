# CHK61: an import with generated keys rejected valid rows of a self-referencing table

- **Found by:** a tester (a model), as a regression of [GW180](GW180.md)'s fix.
- **Symptom:** "violates foreign key" for rows whose parents preceded them in the file.
- **Cause:** only an import with stored keys used the `TopologicalSorter`. The others sent concurrent batches, which commit in any order.
- **Fix:** every import uses it, also if the referenced column is generated. The head of an import with generated keys identifies its
  run and keeps the order of the file, so its rows that violate a constraint are loaded again after it.
- **Cost:** one batch at a time. A row whose parent is beyond the head costs about two refused transactions until one row is stored.
- **Test:** `test_import_with_generated_keys_keeps_references`.
