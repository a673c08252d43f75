# ACL23: a user whose addition failed appears after its removal

- **Found by:** the tester of access control (a model), by reading.
- **Symptom:** only a node that then became absent had stored a `user add`. `user remove` found no such user, and the user appeared when the node returned.
- **Cause:** the command stored no removal for an unknown name.
- **Fix:** it stores one, and still reports that the user does not exist.
- **Cost:** one line in `cluster_users` for each such name.
- **Test:** `test_failed_change_does_not_undo_a_later_one`.
