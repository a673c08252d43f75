# GEO7: a gateway keeps the users of a former primary

- **Found by:** the tester of sites (a model).
- **Symptom:** after an automatic failover, a user who was removed at the promoted site still logged in through a gateway that could reach the former primary.
- **Cause:** a node confirmed the users to gateways while it had a quorum, although it had lost its site's lease.
- **Fix:** it confirms them only while its site serves. The gateway then looks for the site that does. During a switchover, statements wait instead of failing.
- **Cost:** none.
- **Test:** `tests/reproductions/sites/geo07_*`.
