# TXN30, TXN3, TXN31: a schema change committed although its premises had changed

- **Found by:** the testers of transactions and the structure review (models).
- **Symptom:** `DROP TABLE p` and `CREATE TABLE c (... REFERENCES p)` both succeeded. `TRUNCATE` and a staged `COPY` committed over a
  constraint that another session had added meanwhile.
- **Cause:** the gateway checked its cached schema, and the change did not name that version.
- **Fix:** `ChangeOptions::checked_version`. The home refuses a change if a definition has changed since, and the gateway translates the
  statement again. Staged tables compare the constraints, triggers and referencing keys of the real table at each statement and at the
  commit, which names the version of that comparison.
- **Rejected:** requiring the very same version. A stream of truncations or staged loads would starve every definition.
- **Cost:** concurrent definitions repeat, with a backoff: 480 statements of 32 sessions took 4.4 s instead of 2.1 s, and the slowest
  3.4 s instead of 0.4 s (one run each, on a busy machine). A commit of staged tables fetches the catalog once more. It needs protocol
  version 6, so the gateway keeps its checks of names for version 5.
- **Tests:** `tests/gateway/test_concurrent_definitions.py`, `CheckedVersionIsStaleOnlyAfterAChangeOfADefinition`.
