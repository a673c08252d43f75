# DISK10: in a cluster of one group, one failed disk blocks the recovery

- **Found by:** the durability tester (a model).
- **Symptom:** no service after a power loss, although every process ran.
- **Cause:** the recovery round waited for the vote of a process that could not sync it.
- **Fix:** when every process answers, one whose voter state has been unsaved for `disk_timeout` counts like one with an empty
  disk, unless it is a quorum by itself. Not fixed: a disk that stalls before the process has read it. That process does not
  answer, and `status` prints the declaration.
- **Cost:** none.
- **Test:** `RecoveryScenarioTest.OnlyGroupRecoversWithOneFailedDisk` failed before the fix.
