# TEST36: large schema changes make other clients time out

- **Found by:** the tester of the test suite (a model).
- **Symptom:** `test_large_requests_beside_charging[LargeSchemaChanges]` failed with up to 30,709 timeouts of the
  `charging` load.
- **Cause:** every partition replica decoded and applied a change by itself, and encoded the whole catalog for its
  fingerprint. Each prepare and each retry of the coordinator decoded the change again, and a client decoded all tables
  of each new catalog.
- **Fix:** a worker builds each catalog once (`Catalog::replay_logged_change`). A table keeps its encoding and a hash of
  it, from which the encoding and the fingerprint of the catalog follow; fingerprints are compared only within one
  process. Only new tables are decoded. The coordinator validates a change once for each catalog.
- **Cost:** each table keeps its encoding, about a tenth of its decoded size.
- **Test:** the unchanged test passes on 2 shared cores with an -O1 build, with a maximum latency of 0.4 to 0.5 s.
  `CatalogTest.PartitionsOfAWorkerShareTheResultOfAChange` checks the sharing.
