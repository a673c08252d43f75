# GW132: inserts starve a range write in a `WITH` query

- **Found by:** the tester of clients and connectors (a model).
- **Symptom:** `WITH d AS (DELETE ... RETURNING id) SELECT count(*) FROM d` failed with 40001 after 10 s.
- **Cause:** only the write of the main query committed without a dry run, and each insert between the two was a conflict.
- **Fix:** the range write also commits at once if the main query only returns or aggregates its columns, and so cannot fail.
- **Twins:** any other use of its rows, repeated columns (GW134), and a `CHECK` that the gateway evaluates, still need the dry run. They get the second fix
  of GW29, and share its remainder.
- **Cost:** none.
- **Test:** `test_counted_deletion_beside_inserts_of_another_gateway`, which fails without the fix, and
  `test_error_after_a_range_write_in_a_with_query_aborts_it`.
