# DOC14: a load generator falls behind without a fault

- **Found by:** the developers (models), who recorded it in `docs/performance_cluster.md` of commit 1446a4f.
- **Symptom:** in 6.5 minutes at 250,000 tx/s, one of four generators fell behind for 21 s and dropped 382,000 arrivals.
- **Suspected cause:** the generator's machine, about 95% busy with its tunnels, lost CPU time. That was not recorded.
- **Status:** not repeated without a fault, and there is no test. The recorded 24 machines were not available.
- **Attempts:** by a model on 8b086cf, with four nodes and TLS in network namespaces on a busy machine, and 62,500 `telco` tx/s
  from each generator.

  | Run | Result |
  |---|---|
  | Four generators for 6.5 minutes | No error and no dropped arrival |
  | One of two generators paused for 3 s | It had 31,244 errors, and no latency above 0.5 s from 1 s later. The other had no error |
  | One of two generators limited to 3% of the time for 21 s | The recorded symptom: it dropped most arrivals, and recovered within 1 s. The other had no error |
  | Both faults with four generators, at a load average near 90 on 32 cores | Inconclusive: the nodes refused requests of all generators as overloaded |
