# CHK2: a recovery although two former witnesses had only crashed (fixed, but the whole sequence was not repeated)

- **Found by:** a model tester, once in 14 clusters under random faults on 2f0f4773, with three groups of three nodes.
- **Symptom:** a cluster recovery discarded 1,200 acknowledged commits that were not durable. It reported their epochs as `lost`, and the history had no other anomaly.
- **Sequence:** nodes 4 and 5 get SIGKILL, and the last replica, node 6, loses power. Its witnesses are nodes 7 to 9. The group is still being sealed 2 s later, when a short split leaves node 9 as the
  only witness. Nodes 7 and 8 then get SIGKILL, and node 9 loses power. The successors of 7 and 8 log "shared memory has the ends of 0 of its logs".
- **Cause:** nodes 7 to 9 were a new group that had no partition yet. `recover_mirrored_state` discarded a mirror without a replica's log, and with it the ends of the witness logs.
- **Fix:** a mirror counts if it has the end of any log.
- **Test:** `CrashScenarioTest.PausedNodeTakesOverFromCrashedWitnessesWithoutPartitions` loses a commit without the fix. Its witnesses are still listed when they crash, unlike nodes 7 and 8.
