# RST9, RST6: a witness log that could not be read yet counted as absent (fixed)

- **Found by:** the tester of restarts (a model).
- **Symptom:** the arbitrator had the only log of an absent rack, and restarted with a file system that was read-only for a second (RST9), or full (RST6). A recovery discarded 127 to 736 commits.
- **Cause:** after any disk error, the witness actor told the workers that it had read its files, so that the cluster would not wait. It tried only once to move a crashed predecessor's mirror to disk.
- **Fix:** an error is reported as a bad disk, and the files count as unread until they are read. The pieces of a mirror are served from memory until a file has them, so a full disk delays no takeover.
  A failed removal of another file no longer blocks the reading.
- **Twin:** a data node's successor gave up its predecessor's last records after such an error. It now waits while the view lists that predecessor.
- **Cost:** a promotion that needs a witness file waits while it stays inaccessible. The first version waited in more cases; see [CHK12](CHK12.md). Damaged and unreadable blocks do not count as that.
- **Tests:** `RecoveryWaitsForFilesThatCannotBeReadYet`, `MirrorIsUsedWhileTheDiskIsFullAndSavedAfterwards` and `RackTakesOverWhileTheDiskIsFull`.
