# RST12, RST13, RST5, RST11: exits misjudged what was only in shared memory (fixed)

- **Found by:** the tester of restarts (a model).
- **Symptom:** successors of a failed exit (RST12), or ones that waited for their address (RST5), exited with code 0, and a restart of the hosts lost up to 9,948 commits.
  The witness logs of a failed exit were ignored (RST13). Retired nodes left their files (RST11).
- **Cause:** the exit code and the restore of witness logs depended on a flag that only the record of a crash had. Two exits bypassed `ProcessExit`.
- **Fix:** both now depend on the files. A worker that is closed while inherited mirrors have records waits for the witness files, and then writes those records as an exit writes its own.
  So the exit has code 0 and is safe, which also closes the remainder of [MEMB245](MEMB245.md). Where it cannot write them, the code is 1. `run_server` removes the files at every exit with code 0.
- **Limits:** code 1 remains for a successor whose workers have no view yet, and for a tail above 127 MiB.
- **Cost:** such an exit waits for the headers of the witness files and for one sync.
- **Tests:** `SuccessorsOfAFailedExitSaveItsRecordsAtAnyTimeOfTheirRestore`, `WitnessMirrorScenarioTest.*`, `ExitFailsUntilTheMirrorIsOnDisk`, and the scripts `rst05` and `rst11`.
  `SuccessorsExitAtAnyTimeOfTheirRestore` required some exit to fail; it now requires all to succeed, and restarts every host.
