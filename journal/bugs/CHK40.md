# CHK40: a view's whole row omits an added column

- **Found by:** a tester of the fixes (a model).
- **Symptom:** after `ADD COLUMN`, a view that passes a whole row to a function failed with 42883, and `to_jsonb` of
  the row omitted the column.
- **Cause:** the fix of [PLP23](PLP23.md) removed later columns from the table, and so from its row type.
- **Fix:** they are only hidden from names and from `*`, also in a function's result of the table's row type.
- **Cost:** none.
- **Test:** `test_whole_row_of_a_view_has_later_columns`.
