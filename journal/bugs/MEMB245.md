# MEMB245: a successor exited with code 0 before it had saved a mirror (fixed)

- **Found by:** the tester (a model), on real processes.
- **Symptom:** 184 to 367 acknowledged commits were lost, although the last processes of the group had exited with code 0.
- **Trigger:** all nodes of a group crash, their successors get SIGTERM while they restore, and the hosts then restart.
- **Cause:** a replica that still restores passes its predecessor's log end on to the exit record. After a crash, the last records before that end are only in `/dev/shm`.
- **Fix:** such an exit has code 1, says that the host must not restart, and keeps the mirrors. A process that has not read its voter state waits for it if mirrors exist.
- **Twins:** the witness logs of a data node, and the arbitrator's mirrors before their import. The same check covers them, without a test of their own.
- **Later:** such an exit now copies the mirrored records to the disk, and has code 0. See [RST12](RST12.md).
- **Cost:** if a successor has saved everything and the next one exits during its own restore, before a view lists either, the second has code 1 too.
- **Test:** `SuccessorsExitAtAnyTimeOfTheirRestore`.
