# DOC14: a load generator falls behind without a fault

- **Found by:** the developers (models), who recorded it in `docs/performance_cluster.md`. A tester (a model) ran the
  attempts below.
- **Symptom:** in 6.5 minutes at 250,000 tx/s, one of four generators fell behind for 21 s and dropped 382,000 arrivals.
- **Suspected cause:** not known.
- **Status:** open. Not repeated in one much smaller run, and there is no test. One generator ran `telco` at 20,000 tx/s for
  30 s on four local nodes: 601,144 transactions, no error, no dropped arrival and a maximum latency of 15 ms. The recorded
  scale needs many machines and was not tried.
- **Build:** the figures are from c2b5e71, on a busy machine.
