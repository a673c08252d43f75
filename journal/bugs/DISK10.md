# DISK10: in a cluster of one group, one failed disk blocks the recovery

- **Found by:** the durability tester (a model).
- **Symptom:** no service after a power loss, although every process ran.
- **Cause:** the recovery round waited for the vote of a process that could not sync it.
- **Fix:** when every process answers, one whose voter state has been unsaved for `disk_timeout` counts like one with an empty
  disk, unless it is a quorum by itself. A process that cannot load or save that state at its start answers probes after
  that time, and counts likewise.
- **No fix if even the lock file or the users cannot be read:** such a process cannot authenticate, so it does not answer. The
  others then see the two runs of DISK8, and `status` prints the declaration.
- **Cost:** none.
- **Test:** `RecoveryScenarioTest.OnlyGroupRecoversWithOneFailedDisk` failed before the fix.
  `OnlyGroupRecoversWithADiskThatIsStalledOrFailsFromTheStart` covers the start.
