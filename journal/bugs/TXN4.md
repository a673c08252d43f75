# TXN4: an update of a generated key leaves an orphan

- **Found by:** the tester of transactions (a model).
- **Symptom:** an `UPDATE` of the source of a referenced generated column succeeded.
- **Cause:** only the named columns were checked for references.
- **Fix:** the check uses the final assignments. A stage refuses a row with the documented 0A000 if a generated column
  or a trigger changes its referenced column or primary key.
- **Cost:** such an `UPDATE` reads its rows first.
- **Test:** `test_an_update_cannot_change_a_key_indirectly`.
