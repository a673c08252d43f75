# PLP23: ADD COLUMN changes a view

- **Found by:** the tester of SQL functions (a model).
- **Symptom:** a new column captured a name of an outer query, and appeared in `*`.
- **Cause:** the names of a view are resolved at each use.
- **Fix:** columns are only appended, so a comment after the definition has the column count of each table and view,
  and the view sees no later one. `CREATE OR REPLACE VIEW` may only append columns too.
- **Also considered:** qualifying the names in the text, which cannot express whole rows and merged columns.
- **Cost:** none.
- **Test:** `test_view_ignores_later_columns`.
