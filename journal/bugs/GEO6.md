# GEO6, USE16, LIN4: a subscription delivered the intermediate and repeated writes of slices

- **Found by:** the testers of sites, of applications and of consistency (models).
- **Symptoms:** inserts of rows that the same transaction had deleted (GEO6), a delete and an insert for a row that it had updated
  twice (USE16), and inserts twice after a failover (LIN4).
- **Cause:** a primary logged each slice's writes as they were staged, and a new primary logged the undropped slices again.
- **Fix:** `append_net_writes` logs only a row's last write, as its difference from the stored row. A second application then logs
  no change. The formats are unchanged.
- **Cost:** two more lookups for each applied row.
- **Tests:** `NetWritesTest` and `test_subscription_has_only_the_net_changes_of_a_large_transaction`.
