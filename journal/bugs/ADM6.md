# ADM6: a restore to a time during the outage of a group omits the commits of the other groups

- **Found by:** the tester of the operator's tools (a model).
- **Symptom:** with one group offline for 10 s, `restore --until TIME` lacked 3,067 of 5,936 commits, and exited with 0.
- **Cause:** an epoch ends when the last partition with writes in it has left it. An offline partition leaves its last epoch at its return,
  and the stream's time never decreases, so all epochs of the outage got the time of the return.
- **Fix:** the record with which a partition returns from a seal has no time. The epoch then gets the time of the other partitions. Consumers of 0.5.0 read that record correctly.
- **Rejected:** ignoring the time after each change of the term. A suspended primary can have committed late in its epoch, and a restore would then include a commit after its target.
- **Remaining:** an archive that 0.5.0 wrote keeps its late times. A restore by epoch reaches those points.
- **Cost:** none.
- **Test:** `tests/reproductions/administration/adm06_*.py`.
