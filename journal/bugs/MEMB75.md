# MEMB75: an arbitrator that restarts with another worker count offers no log

- **Found by:** the core tester (a model).
- **Symptom:** during the absence of a rack, that restart and the crash of a live node caused a recovery that lost 8 to 38 commits.
- **Cause:** its workers ignored their files until a view had the new count, and reported nothing meanwhile.
- **Fix:** they divide the partitions by their own count. They follow a primary only once the view has it.
- **Twins and cost:** none found.
- **Test:** `test_paused_node_takes_over_after_its_peer_and_the_arbitrator_crash_together[2]`.
