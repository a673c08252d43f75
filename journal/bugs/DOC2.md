# DOC2: a char(n) key with trailing spaces from 0.1.0 cannot be named

- **Found by:** the developers (models), who recorded it in `journal/column_types.md`. A tester (a model) ran the attempts
  below.
- **Symptom:** a scan shows the row, but a lookup misses it and it does not expire. A unique key that is added later accepts
  a duplicate of its value. An SQL `UPDATE` or `DELETE` with a key range also skips the row without an error, so the remedy
  in `docs/data_model.md`, to erase it by a range, does not work through SQL. The library's range operations were not tried.
- **Suspected cause:** lookups trim the key, and these operations look up the key that their range returned.
- **Status:** open. Shown by the five tests of `tests/known_issues/test_old_keys.py`. They do not run 0.1.0: they restore a
  backup that combines `varchar` rows with a `char` schema. A row without trailing spaces in the same table behaves
  correctly.
- **Build:** the figures are from c2b5e71, on a busy machine.
