# PLP49: a foreign key from text to char(n) compares trailing spaces (open)

- **Found by:** a tester (a model) saw it once, and the script repeats it.
- **Symptom:** the insert of a text with trailing spaces fails with 23503 although the parent has that key. PostgreSQL 15 accepts it. A key from `char(n)` to `text` behaved as in PostgreSQL.
- **Cause:** not traced.
- **Test:** `tests/reproductions/routines/plp49_foreign_key_to_char_compares_trailing_spaces.py`, which is expected to fail.
