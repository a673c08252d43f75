# ACL20: a recovery keeps a `GRANT` and undoes the update before it

- **Found by:** the tester of access control (a model).
- **Symptom:** an admin erased PINs and then granted `SELECT`. After a power loss, the user read the PINs.
- **Cause:** a change of users is on disk at once, and commits only when their epoch is durable.
- **Fix:** the leader holds a change that adds a user, a privilege or a higher role until the epoch of its arrival is durable, and for up to a second until it is protected.
  It waits outside the queue, so it delays no removal. A gateway's retry would pass a recovery, so the session also checks that its own last commit has survived.
- **Cost:** such a change takes as long as a durable write, and fails while no epoch becomes durable.
- **Tests:** `test_grant_waits_until_the_earlier_commits_are_durable`, and the script.
