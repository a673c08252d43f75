# GEO1 and ACL13: a switchover or a promotion undoes an acknowledged change of users

- **Found by:** the testers of sites and of access control (models).
- **Symptom:** a `REVOKE` during a switchover was acknowledged and lost (GEO1). A removal while the standby was paused was lost at the promotion, and no command said so (ACL13).
- **Cause:** the leader accepted changes while its site was switching over or fenced, and never waited for the standby, which polls. A gateway kept sending to the old site.
- **Fix:** a change makes progress only while the site serves, and a gateway repeats it at the site that serves. A standby's next poll names the directory that it
  has, which the nodes report to the leader. The leader waits a second for that, and otherwise answers with a warning, which the command prints and SQL sends. `standby promote` names that loss too.
- **Rejected:** failing without the standby. An operator must be able to remove a user while the other site is down.
- **Cost:** with a standby, one round trip between the sites for each change, or a second while it is absent.
- **Tests:** `tests/fault/test_standby_users.py`, and both scripts. That of GEO1 now grants its 240 tables in one statement, because each `GRANT` waits for durability.
