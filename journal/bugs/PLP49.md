# PLP49: a foreign key from text to char(n) compares trailing spaces

- **Found by:** a tester (a model) saw it once, and the script repeats it.
- **Symptom:** the insert of a text with trailing spaces fails with 23503 although the parent has that key. PostgreSQL 15 accepts it. A key from `char(n)` to `text` behaved as in PostgreSQL.
- **Cause:** the checks compared with the ordinary `=` of the two types, whereas PostgreSQL uses that of the referenced column.
- **Fix:** the checks, the `ON DELETE` actions and the validation compare as `char` if the parent has that type, and otherwise as `text`.
  The search for children has bounds, so that it still uses their index.
- **Cost:** deleting several such parents reads one range for each.
- **Tests:** `test_foreign_key_compares_strings_as_its_parent_does`, `plp49_*.py`.
