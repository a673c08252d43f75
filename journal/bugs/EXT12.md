# EXT12: without CAP_CHOWN a node never saves the users

- **Found by:** the tester of the platform interfaces (a model).
- **Symptom:** after a restart, the node accepted only the replaced admin password.
- **Cause:** a failed `fchown` failed the write, and a process without `cluster_users` fell back to the `users` file.
- **Fix:** EPERM and EINVAL from `fchown` are ignored. A process that reads a view from its disk, other than one of 0.1.0,
  does not accept the `users` file.
- **Cost:** such a process accepts only the cluster key until a peer answers.
- **Test:** `test_users_are_saved_without_the_capability_to_change_owners` and
  `test_member_without_its_users_does_not_accept_the_first_password`. Both fail with 0.3.0.
- **Twins:** the `users` file applied until the control thread had the voter state. The process now decides before it accepts a
  login. That interval was read in the code, and has no test of its own.
