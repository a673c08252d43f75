# CHG6: an arbitrator that knows only retired nodes is never admitted

- **Found by:** the tester of the charging service (a model).
- **Symptom:** with an empty disk and its first file, it stayed `joining`.
- **Cause:** it had no address at which to verify the current nodes, and dropped their heartbeats.
- **Fix:** the arbitrator verifies an unknown node, which has the cluster key, at the address that the node states. A
  process answers an unknown node's newer heartbeat with its own report, and so gets the view.
- **Cost:** none.
- **Test:** `test_arbitrator_with_an_empty_disk_finds_nodes_that_its_file_lacks`. It fails with 0.3.0.
