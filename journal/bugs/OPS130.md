# OPS130: `status` gave no reason while full disks made all groups refuse writes

- **Found by:** the tester of the operator's tools (a model).
- **Symptom:** with both disks of a group full, `status` showed `serving`, no note and `blocked: null`.
- **Cause:** only the voter state and the view planner supplied reasons.
- **Fix:** a node that refuses writes after `max_durable_lag` reports that as a wait, and names the unhealthy disks.
- **Twins:** a serving node with an unhealthy disk now has a note, also while its peer's disk suffices.
- **Cost:** none.
- **Test:** `test_a_bad_last_disk_of_the_only_group_stops_writes`.
