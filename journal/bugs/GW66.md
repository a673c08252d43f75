# GW66: a unique index whose creation failed exists

- **Found by:** the tester of clients and connectors (a model).
- **Symptom:** 23505, but the key was enforced afterwards.
- **Cause:** a `TRUNCATE` between the failure and the drop made the key ready, and the builder took the refused drop for an absent key.
- **Fix:** after a refused drop the builder fetches the catalog, and reports success if its definition is ready.
- **Cost:** one fetch in that case.
- **Test:** `RangeScenarios.TruncationDuringAFailingBuild`.
