# OPS29: a replacement node is accepted up to 100% of its memory limit

- **Found by:** the tester of the operator's tools (a model).
- **Symptom:** a node that the rows filled to 97% was added.
- **Cause:** `check_memory` compared with the whole limit.
- **Fix:** a new node must stay within 85%. Existing nodes may be fuller, so that a full cluster can grow.
- **Cost:** none.
- **Test:** `test_new_replica_must_stay_below_its_memory_share`. It fails with 0.3.0.
