# ADM17: the times of an archive stayed ahead after a clock step (fixed)

- **Found by:** the tester of the operator's tools (a model).
- **Symptom:** all clocks were an hour ahead for 5 s. `restore --until` a later time then exited with 0, and had 0 of 100 rows. The retention also removed backups early.
- **Cause:** the time of the stream never decreased (`EpochMerger::update_time`), and the subscription stores it.
- **Fix:** the time follows a step back of over 1 s. A batch ends on both sides of such a step, and of an epoch of over 5 s, and the archive's index lists these steps.
  A restore compares a time only with the epochs between two steps, and refuses one that the clock showed twice, or skipped while it was wrong. The retention leaves steps forward out of a backup's age.
- **Failed attempt:** going back with the first partition whose time did. The nodes follow a step up to a second apart, so a write on a later one set the time ahead again for good.
- **Rejected:** restoring the last epoch before the target without a list of steps. After a step back, that restores commits from after the target.
- **Limits:** files that 0.5.0 has written keep their times. An outage looks like a step forward, and so prolongs the retention by its length.
- **Cost:** 40 bytes of the index for each step or outage.
- **Tests:** the script of ADM17, and `ClockStepsTest`.
