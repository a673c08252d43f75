# CHG1: no node can be added after a change of the admin password

- **Found by:** the tester of the charging service (a model).
- **Symptom:** `cluster reconfigure` could not log in to the new nodes.
- **Cause:** a process without a view knew only the `users` file.
- **Fix:** until it has its own users, a process logs in to the others with the cluster key and applies theirs, without
  saving them.
- **Twins:** `status` showed new nodes as down, and they accepted the revoked password.
- **Cost:** one thread and one client connection until the process joins.
- **Test:** `test_nodes_can_be_added_after_a_change_of_the_admin_password`. It fails with 0.3.0.
