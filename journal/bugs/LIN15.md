# LIN15, LIN16: a restore gave up after 5 s of disk errors (fixed)

- **Found by:** the tester of consistency (a model).
- **Symptom:** the disk of a restoring node failed for 8 s without a change of any file. A successor then gave up its mirror, and a recovery discarded 107 to 129 commits (LIN15). An offline group stayed offline (LIN16).
- **Cause:** `Restorer` ended with an error after ten I/O errors, and the replica then counted as empty.
- **Fix:** it retries without a limit, as the log actor does. Damage is another error code, and still selects an older checkpoint or a copy. The node reports a stalled restore meanwhile, so a peer with a working disk takes its place.
- **Cost:** a node with a failing disk no longer copies its partitions into memory. No view would have admitted it.
- **Tests:** `SuccessorWaitsForADiskThatFailsDuringItsRestore` and `OfflineGroupReturnsAfterDiskErrorsDuringARestore`.
