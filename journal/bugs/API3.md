# API3: a version decreases after a truncation

- **Found by:** the tester of the library (a model).
- **Symptom:** after `truncate_table`, half of the rewritten rows had a lower version than before.
- **Cause:** a visible version is a log position plus a hash of the table's ID, and a truncation gives the table a new ID.
- **Fix:** a truncation, also through a staged table, stores the original ID, which the hash then uses. The version 0 of a row that was never written uses the
  current ID, so it does not repeat. The log record says whether version 6 was active, and an absent original ID takes no space, so replicas of 0.5.0 stay equal.
- **Rejected:** hashing the table's name, which would change every existing version at the upgrade.
- **Cost:** 4 bytes in the catalog for each truncated table.
- **Tests:** `TruncatedVersionTest`, and the script.
