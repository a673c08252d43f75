# DISK4: one stalled disk during a cluster recovery stops all writes

- **Found by:** the durability tester (a model).
- **Symptom:** both nodes of the group stayed at "the group is restoring its partitions".
- **Cause:** a restore had no timeout, and its node answered every heartbeat.
- **Fix:** a restoring node reports a stall when its voter state or its watermark has been unsynced for `disk_timeout`. A view
  suspends it if a live peer has a working disk. It stays promotable, so the only usable disk is never given up. The control thread
  also probes the threads that read the files, so a disk on which only the reads hang counts too.
- **Twins:** DISK14.
- **Cost:** none.
- **Test:** `RecoveryScenarioTest.PeerReplacesAPrimaryWhoseDiskStallsBeforeTheRecovery` failed before the fix.
  `PeerReplacesAPrimaryWhoseReadsStall` covers the reads.
