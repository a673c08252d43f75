# MEMB176: the declared arbitrator aborts at every start while a declaration is incomplete (open)

- **Found by:** the tester of the fix of [MEMB170](MEMB170.md) (a model). It is a remainder of that bug.
- **Symptom:** a remaining node died between the first view of a declaration and its recovery, and the declared rack returned with its
  directories, as `status` advised. The arbitrator failed a check in `log_buffer.cpp`, and the cluster did not serve.
- **Cause (inferred):** until the generation ends, its witness files of the discarded history count as current. The view that admits it also
  clears `lost_nodes`, so a declared node can be promoted. No run showed rows of both histories.
- **Status:** no fix has been attempted.
- **Test:** `test_declared_arbitrator_returns_during_a_declaration`, expected to fail.
