# EXT2: a gateway at its descriptor limit loses the cluster

- **Found by:** the platform tester (a model).
- **Symptom:** waiting clients took the descriptors of closed cluster connections, and logins hung.
- **Cause:** the gateway accepted connections until `EMFILE`.
- **Fix:** it raises its soft limit, reserves descriptors for the cluster, files and a resize, lowers both connection
  limits to the rest, and answers 53300 at `accept` beyond their sum.
- **Twins:** DRV4.
- **Cost:** fewer clients under a low hard limit. The reserve is computed at the start, so a cluster that grows far
  beyond twice its size needs a restart of such a gateway.
- **Test:** `test_clients_leave_descriptors_for_the_cluster`, which fails with 0.3.0.
