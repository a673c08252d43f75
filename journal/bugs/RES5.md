# RES5: a gateway that cannot fetch the users keeps the old ones

- **Found by:** the limits tester (a model).
- **Symptom:** a removed user still wrote 10 s later.
- **Cause:** the watcher only logged its failures.
- **Fix:** the users are a lease of 1 s from the request that a serving node answered. Statements and commits wait for
  it, and fail with 57P03 after the request timeout or after 2 s of refusals. After a silent node, the watcher probes
  all nodes at once.
- **Twins:** a replaced password of the gateway, and paused nodes.
- **Cost:** without a serving node, even statements without a table fail.
- **Test:** `test_gateway_that_cannot_read_the_users_serves_nobody`, which fails with 0.3.0.
- **Failed attempt:** refusing logins without a lease kept pools from connecting during an outage. Logins are now
  refused only if the cluster denies the gateway's user. Otherwise a removed user may log in to a cut-off gateway, but
  can run nothing.
