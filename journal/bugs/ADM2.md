# ADM2, ADM3, ADM21, ADM22, PLP47: selected and renamed tables lost their constraints

- **Found by:** the testers of administration and routines (models).
- **Symptom:** `--tables` silently dropped added constraints, defaults and triggers. A copy whose expressions named its table refused
  every insert, as did a partial unique index with such a predicate. A restored table hid a view.
- **Cause:** SQL objects were saved all or not at all, and stored text kept the table's name.
- **Fix:** `select_saved_objects` and `select_restored_parts` keep, rename or report each object. `rename_qualifier` rewrites the text.
  The catalog refuses a table with the name of a view.
- **Rejected:** keeping a trigger without its function or a key without its table, which makes every write fail. `pg_restore` also
  reports and omits them.
- **Cost:** the data tools link the gateway's parser. Copies that are restored together reference each other.
- **Tests:** `tests/transfer/test_table_objects.py`.
