# DISK30: a group whose last replica is the leader returns at once with its bad disk

- **Found by:** the second tester of the core fixes (a model).
- **Symptom:** DISK7's script still failed after its fix.
- **Cause:** a node learned from the leader that its disk was bad. The seal changed the leader, and the new one did not know that
  yet.
- **Fix:** while its group is offline, a node also reports its own disk error or stall.
- **Cost:** none.
- **Test:** both cases of `test_a_bad_disk_of_the_last_replica_stops_only_its_group` failed before the fix.
