# DOC2: a char(n) key with trailing spaces from 0.1.0 cannot be named

- **Found by:** the developers (models), who recorded it in `journal/column_types.md`. A tester (a model) ran the attempts
  below.
- **Symptom:** a scan shows the row, but a lookup misses it and it does not expire. A unique key that is added later accepts
  a duplicate of its value. An SQL `UPDATE` or `DELETE` with a key range also skips the row without an error, so the remedy
  in `docs/data_model.md`, to erase it by a range, does not work through SQL. The library's range operations were not tried.
- **Cause:** lookups trim the key, and these operations look up the key that their range returned.
- **Fix:** an operation by primary key, unique key or prefix tries the key as given, trimmed, and padded to its length
  (`padded_keys.h`). A flag in the catalog spares the tables that this release creates or truncates, or restores without such values.
- **Rejected:** trimming the stored keys. Rows would move between partitions, and `'ab'` can exist beside `'ab  '`. Trying every
  length would make each miss ask up to `n` partitions.
- **Not covered:** SQL trims its operands, so an SQL equality misses a key that is padded only in part. Filters and index bounds
  compare the stored text. Ranges, expiry and key builds reach all such rows.
- **Cost:** in a table of an earlier release, a program with a `char(n)` key shorter than `n` is dependent, and a miss or an insert
  involves a second partition.
- **Test:** the five tests of `tests/gateway/test_old_keys.py`. They restore a backup that combines `varchar` rows with a `char` schema.
