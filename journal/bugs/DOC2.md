# DOC2: a char(n) key with trailing spaces from 0.1.0 cannot be named (fixed)

- **Found by:** the developers (models), who recorded it in `journal/column_types.md`. A tester (a model) found the regressions below.
- **Symptom:** a scan shows the row, but a lookup misses it and it does not expire. A unique key that is added later accepts
  a duplicate of its value.
- **Cause:** lookups trim the key, and 0.1.0 stored it as given.
- **First fix, in 0.4.0:** the engine tried three forms of each key, and each gateway thread scanned the table for the lengths of
  the other forms. That had three regressions, all while a group was offline: every statement failed, then a duplicate was accepted,
  then a wide key failed with 54000. A new unique key still took two paddings for two values, and short keys could not be inserted
  during an outage.
- **Fix:** [one migration](../char_migration.md), which replaces all of that.
- **Test:** `tests/gateway/test_old_keys.py`, which restores a backup that combines `varchar` rows with a `char` schema.
  `test_unique_key_is_refused_for_two_paddings_of_one_value` and `test_new_gateway_inserts_into_an_old_char_table_while_a_group_is_offline`
  fail with 0.4.0.
