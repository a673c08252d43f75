# GW180, TXN12, TXN13, KB12, KB19: writes that bypassed a gateway ignored SQL's constraints

- **Found by:** the tester of transactions (a model), for TXN12 and TXN13, and the reviewer of the documents (a model).
- **Symptom:** the library and `import` stored duplicates of a partial unique index, orphans, rows that violate a `CHECK`, and invalid JSON
  and arrays. Row expiry left orphans.
- **Cause:** these constraints were text beside the schema, which only gateways read.
- **First fix, for new checks:** a validated check that the nodes can evaluate joins `TableSchema::checks` (`ChangeCheck`).
- **Fix:** each catalog derives `TableConstraints` from what the gateway has always stored, so the constraints of 0.5.0 count, and no
  format changes. A gateway marks its writes, and the nodes check all others.
  - Keys: the coordinator runs such a commit as a dependent transaction. After the last operation, `KeyChecker` runs the `ON DELETE`
    actions and the lookups as further operations, which take the ordinary locks. It compares stored and final rows, so a program may
    write in any order, and an old violation blocks nothing.
  - Checks and types: the server gives the executor a `RowValidator` that is built from the gateway's parser, functions and conversions.
  - A gateway of 0.5.0 marks nothing. Its dry runs may lack earlier writes, so keys are checked only in commits, where its own checks
    have passed.
  - Truncating, replacing or dropping a referenced table is refused while that would leave orphans.

| Option | Why not |
|---|---|
| Refuse all library writes to such tables | It stops correct programs, and expiry |
| A unique key with a condition in the engine | Existing indexes would need a backfill, which fails for stored duplicates |
| Let the library add the checks to each program | A library of 0.5.0 would not, and a cascade has no bound |
| Exempt the role `gateway` | A gateway can run as `admin`, like the data tools |
| A new `ConditionAction` as the marker | Nodes of 0.5.0 refuse it during an upgrade. They accept a condition that is always true |

- **Cost:** nothing for tables without such constraints, or for gateways of this release. A checked commit takes a round for its lookups
  and for each level of a cascade, fetches whole rows, and has the limits of one partition. A partial key reads all partitions. The
  library's JSON is parsed. For expiry, see [CHK62](CHK62.md).
- **Open:** triggers and generated columns, which are no constraints. A restore checks no rows, by design.
- **Tests:** `TableConstraintTest`, `TableConstraintModelTest`, `SqlRowValidatorTest`, `tests/gateway/test_other_writers.py`,
  `test_import_keeps_an_added_check`, and the scripts of TXN12, TXN13 and KB19.
- **Follow-up:** the import of a table that refers to itself failed for children before their parents. `TopologicalSorter` orders its rows.
  Retrying rejected rows would be quadratic for a chain. Test: `test_import_accepts_references_to_later_rows`.
