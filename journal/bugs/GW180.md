# GW180, TXN12: writes that bypass a gateway ignore partial unique indexes and some checks (partly fixed)

- **Found by:** the tester of transactions (a model), for TXN12.
- **Symptom:** the library and `import` store duplicates of a partial unique index, and rows that violate an added `CHECK`.
- **Cause:** the nodes know such an index only as an ordinary one, and an added check not at all.
- **Fix, for new checks:** a validated check that the nodes can evaluate joins `TableSchema::checks` when its validation starts
  (`ChangeCheck`). Its addition stays, for its name and its validation, and its removal removes the check too.
- **Open:** partial unique indexes, which need a unique key with a condition in the engine. Checks of 0.5.0, `NOT VALID` ones and those
  of another time zone, because stored rows may violate them and must still be restored and backfilled. Checks that need a gateway.
- **Rejected:** refusing all library writes to such tables, which would stop correct programs too.
- **Cost:** the nodes evaluate the check for every written row of that table. It needs protocol version 6.
- **Tests:** `test_import_keeps_an_added_check`, `SavedObjectsTest`. The script of TXN12 still fails for the index.
