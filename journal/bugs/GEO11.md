# GEO11: commands and clients act on the other site's cluster

- **Found by:** the sites tester (a model).
- **Symptom:** `standby create` with exchanged arguments erased the cluster with the data. After `cluster init` at a rebuilt former primary, 9 of 20 new clients used the empty cluster.
- **Cause:** a client takes the cluster of the first seed that answers, and its seeds include `network.other_site_addresses`. The command checked emptiness through such a client.
- **Fix:** the check connects only to the site's own processes. If a client's first cluster has neither a standby nor a promotion, and its view does not list all seeds, `Client::connect` asks
  the remaining ones. It prefers a cluster with a standby or a promotion, then that of the configuration file, then the only one with tables, and otherwise fails.
- **Twins:** `standby promote` took an initialized former primary for a serving one, and `switchover` would have acted on it. `standby create` did not notice processes of several clusters,
  nor tables that were created after an interrupted attempt.
- **Limit:** an address that stays silent cannot be compared. The observer still keeps the first cluster that answers it.
- **Cost:** none for a paired cluster or a single site whose addresses are spelled as in its view. Otherwise one handshake for each other address, and up to 1 s if one is silent (5 s for an empty cluster).
- **Test:** `tests/fault/test_site_identity.py`.
