# RES82: repeated large statements get healthy nodes suspended as slow

- **Found by:** the tester of the clients (a model).
- **Symptom:** beside one session that repeated an update of 120,000 rows, the two replicas were suspended in turn every 10 s.
- **Cause:** the scheduling delay in a heartbeat included the time of the worker's own requests. Only the primary evaluates
  them, so its peer found it five times as late, and the load moved with each failover.
- **Fix:** after a poll with milliseconds of evaluation, the next heartbeat reports no delay.
- **Twins:** large reads and the steps of participants count too.
- **Cost:** a worker that runs large requests all the time is not diagnosed as slow. `busy_worker_timeout` still applies.
- **Test:** `test_repeated_large_update_gets_no_node_suspended_as_slow`.
