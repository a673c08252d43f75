# DISK14: a disk that stalls while its node restores backup partitions stops all writes

- **Found by:** the core tester (a model).
- **Symptom:** nothing committed once a partition had 32 MiB of new log.
- **Cause:** the node stayed live with an excluded disk, and withheld its acknowledgements.
- **Fix:** that of DISK4.
- **Cost:** the node is suspended until its disk works.
- **Test:** `RecoveryScenarioTest.BackupWhoseDiskStallsDuringItsRestoreIsSuspended` failed before the fix.
