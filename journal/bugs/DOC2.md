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
- **Fix in SQL:** SQL trims its operands, so it still missed a key that is padded only in part, and compared the stored text in
  filters and index bounds. Each gateway thread now scans such a table once for the lengths of the padded values in its keys and
  indexes (`char_padding.h`); no write adds one. A column that has some, or is in no index, is trimmed when it is read. An equality on a
  key becomes one exact lookup for each length, and an insert or a write of a unique key looks for duplicates in the same way.
  All forms of a key have one footprint; without that, seed 7105 of the test got a false 40001.
- **Regression:** a tester (a model) found that this scan failed every statement while a group was offline, and one at a failover.
  An aborted scan is now repeated. After one that lacked a group, statements repeat the scan in the background.
- **Second regression:** until that scan succeeded, they used only the cluster's three forms. A tester (a model) inserted a duplicate key
  into a healthy cluster that way, after a `cluster stop`. They now assume that every length occurs. A primary key is first read in
  its trimmed form, so that the rows of the other groups stay usable. A miss, an insert or another equality on a short value of such a
  column fails with 57P03 if one of its forms belongs to the offline group.
- **Third regression:** the first statement after the outage still assumed all lengths, and failed with 54000 for a key of three `char(40)`
  (found by a tester, a model). Such statements now wait for the new scan, but at most 1 s for it to open. Over 1,024 assumed forms fail with 57P03.
  Test: `test_insert_of_a_wide_char_key_during_and_after_an_offline_period`, which fails without that fix.
- **Remaining refusal:** during the outage, 0 of the tester's 60 inserts of a short `char(15)` unique value succeed on such a thread, where 20 did with the
  three forms. Without the scan, nothing excludes a duplicate in the offline group, also in a table of 0.3.0, which may have rows of 0.1.0.
  `test_new_gateway_inserts_into_an_old_char_table_while_a_group_is_offline` is expected to fail.
- **Not covered:** until the scan succeeds, an equality on a whole primary key finds only one row if several forms of that key are stored. The library compares stored text, as [documented](../../docs/data_model.md). A unique key that is added later does not
  take two stored paddings of one value for duplicates, because its entries keep the stored text that lookups of the library name.
  `test_unique_key_is_refused_for_two_paddings_of_one_value` is expected to fail.
- **Cost:** in a table of an earlier release, a program with a `char(n)` key shorter than `n` is dependent, and a miss or an insert
  involves a second partition. If a key or index has a `char` column, the first statement of each gateway thread waits for one scan.
  If that finds padded values, no index range uses their column, and an inserted row can take further requests.
- **Test:** `tests/gateway/test_old_keys.py`, which restores a backup that combines `varchar` rows with a `char` schema.
  `test_partly_padded_values_match_postgres` compares random statements with PostgreSQL, and fails without the fix in SQL.
  `test_new_gateway_serves_old_char_table_while_a_group_is_offline` covers the regression, and
  `test_padded_key_is_found_by_the_first_statement_after_an_outage`, which fails without its fix, the second one.
