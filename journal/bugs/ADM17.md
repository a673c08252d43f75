# ADM17: the times of an archive stay ahead after a clock step (open)

- **Found by:** the tester of the operator's tools (a model).
- **Symptom:** all clocks were an hour ahead for 5 s. `restore --until` a later time then exited with 0, and had 0 of 100 rows. The retention also removed backups early.
- **Cause:** the time of the stream never decreases (`EpochMerger::update_time`), and the subscription stores it.
- **Considered, not built:** letting the time decrease, and restoring the last epoch before the target. After a step backwards, that restores commits from after the target.
  The index needs to list each step, so that a time which occurs twice is refused with both epochs.
- **Test:** `adm17_*.py` is expected to fail.
