# TEST9: the simulator's workers are too fast to saturate

- **Found by:** the reviewer of the tests (a model).
- **Symptom:** DOC8 passed.
- **Status:** open. With the former service times, 3 of 6,000 seeds did not become healthy within 30 s. All three had 50 to 100 us for
  each frame. Saturated nodes were suspended as slow, in one seed in turn with their peer, and in two that cancelled the moves.
  The ordinary seeds keep the lower times.
- **Failed attempt:** 2 of 400 seeds with `--saturate` fail. In one, a node that has just returned reports its saturated peer as slow within 3 ms, takes over
  its load, and is replaced in the same way. Discarding a node's evidence of slowness when it becomes live left the same 2 failures.
  A worker's timer delay does not tell its own work from a host that withholds the core.
- **Second attempt:** a worker that ran on its core for 80% of the time reported no timer delay. Then 3 of about 300 seeds failed, all with a durable epoch that
  lagged beyond `max_durable_lag`; the two that were traced had no suspension as slow. It was not kept, because a node whose CPU is really slower would stay live too.
- **Related:** in 1 of 5,000 ordinary seeds, one group with slow workers witnessed for three others, and views alternated between it
  and the arbitrator, each time with a new backfill. That run was ended after 5 minutes. A late write of the witness log
  probably starts each change. Keeping the arbitrator until its backfill has ended may stop that, and has not been tried.
- **Test:** `tessdb_sim --saturate`, in `tests/known_issues/test_simulated_faults.py`.
