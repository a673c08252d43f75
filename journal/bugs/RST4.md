# RST4: damaged and deleted witness files went unnoticed (fixed)

- **Found by:** the tester of restarts (a model).
- **Symptom:** `can_take_over` stayed true after a block of a witness file was overwritten, or all files were deleted. After the loss of the serving rack, the group stayed offline.
- **Cause:** nothing listed or read those files until a replica needed them.
- **Fix:** the witness actor lists its directory every second, and verifies each piece at `checkpoint_bytes_per_second`. The witness splits its archive at a lost piece, and its usual search copies the gap from a replica or another witness.
  Until then, or if none has it, the log is reported as incomplete.
- **Twin:** a damaged header, even of a discarded piece, hid the rest of its file from the next process. The reader now continues at the next block.
- **Limits:** a round over 2 GiB takes about 6 minutes, and damage is unknown until the round reaches it.
- **Cost:** up to 6 MiB/s of reads on a witness, between its syncs. Nothing while no replica is absent.
- **Tests:** `DamagedPieceIsCopiedAgainFromThePrimary`, `DeletedFilesAreCopiedAgainFromThePrimary` and `LossThatNoProcessCanRepairIsReported`.
