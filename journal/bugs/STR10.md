# STR10: a slow node was suspended and resumed repeatedly (fixed)

- **Found by:** `benchmarks.slow_machines`, once.
- **Symptom:** a node that only another group reported as slow left and rejoined the view until its backoff had grown: five suspensions in 1.5 s in the simulator.
- **Cause:** the node was that group's witness. The report outlasted the change of witnesses by 10 s, so each admission was followed by a suspension. Only the report of a peer holds a learner back.
- **Fix:** a report of slowness suspends a node only while the reporter shares an ack set with it. It still keeps the node from being chosen as a witness.
- **Rejected:** refusing the admission. The group would lack a replica because of a node that no longer waits for it.
- **Test:** `FormerWitnessThatOnlyAnotherGroupReportsAsSlowDoesNotFlap`.
