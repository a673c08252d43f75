# DOC3: a recovery waits after a recent admission and a lost watermark file

- **Found by:** the developers (models), who recorded it in `journal/epoch_protocol.md`. A tester (a model) ran the attempts
  below.
- **Symptom:** in a group of three, the last live node was just admitted and another has lost its `watermark` file. The
  recovery was reported to wait, although the third disk knows the durable epoch.
- **Suspected cause:** the record seems to be outdated. `is_durable_epoch_known` accepts one lost watermark if all disks and
  the arbitrator have reported.
- **Status:** not repeated in 8 runs with epochs of 500 ms in which all processes restarted;
  `test_recovery_after_recent_admission_and_lost_watermark` in `tests/fault/test_combined_faults.py` passes. When
  both other nodes had lost their files, the recovery still waited after 5 s, and `tessdb status` printed the
  `declare-stopped` command (one run). A restart without the arbitrator was not tried.
- **Build:** the figures are from c2b5e71, on a busy machine.
