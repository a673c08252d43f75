# DOC1: a group stays in the state "sealing", and a recovery discards commits

- **Found by:** the independent fault check, run by the history tester (a model).
- **Symptom:** 4 recoveries in 26 minutes lost 273 to 1,566 commits, although the group had its disks and witnesses.
- **Cause:** several faults keep a seal from completing. Three are fixed: MEMB16, MEMB19 and OPS32.
- **Still open:** if every replica of a group loses its memory before the first witnesses have copied the log since the durable epoch,
  those commits exist nowhere. A group also cannot be sealed again until its return is durable.
- **Test:** those of the three fixes. The fault check was not run again for this entry.
