# RST2, RST1, RST16: a missing file of the mirror was never created again (fixed)

- **Found by:** the tester of restarts and the reviewer of the structure (models).
- **Symptom:** `/dev/shm` was full at a node's start (RST2) or during one view change (RST1), and then had room. A later crash of the group lost 80 to 456 commits, and `status` had shown nothing.
  With `max_mirror_bytes = 0`, a crashed arbitrator did not resume service beside an absent rack (RST16).
- **Cause:** a worker tried to create its file once. The votes were written only when they changed, and followed a setting of the data nodes on the arbitrator too.
- **Fix:** every writer of shared memory has a `MirrorHealth`. Twice a second it replaces a file that is missing or that a successor would reject, so a deletion by `systemd-logind` heals too.
  It also keeps the gauge `incomplete_mirrors`, which is the only source for `status`, `/ready` and the alert. A new file of a worker gets its generation only after it has every log: a witness log without an entry would count as empty.
- **Twins:** the arbitrator's tails and markers. A read-only `/dev/shm` ended the process at its first vote. A successor that ran as root ignored the files of the directory's owner.
  A learner that crashed before it learned of its admission kept its predecessor's exit record, so its own mirror was ignored.
- **Cost:** one `open` of each file every 500 ms.
- **Tests:** `NodesThatStartedWithFullSharedMemoryCreateTheirMirrorsLater`, `VotesThatDidNotFitAreWrittenAgain`, `DeletedFiles*AreCreatedAgain`, `ServiceResumesWithoutTheMirrorsOfTheDataNodes`,
  `RecreatedFileProvesNothingUntilItHasEveryLog` and `test_process_without_its_mirror_is_not_ready_until_it_has_created_it`.
