# DRV73: the example for Kamailio stalls lookups during a large backlog

- **Found by:** the tester of the clients (a model).
- **Symptom:** with 650,000 expired contacts and the linked `kamailio.cfg`, 110 lookups succeeded in 30 s instead of 1,984, on 2 cores.
- **Cause:** the file had the tests' `timer_interval` of 1 s. The timer's `DELETE` exceeds the limit of a range write, and locks the
  table for up to 2 s before it fails, three times in each run. The route that deletes batches hardly ran.
- **Fix:** the file has Kamailio's default of 60 s, and the tests define their own. With 60 s the tester's slowest lookup took 1.2 s,
  and the backlog was deleted. The wait of up to 2 s for a large request's locks remains ([limits](../../docs/reference/limits.md#large-requests)).
- **Cost:** none.
- **Test:** `test_kamailio_route_runs_before_the_unbounded_delete`, which fails with the earlier file.
