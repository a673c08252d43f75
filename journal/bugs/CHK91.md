# CHK91: a group on very thin links stops the writes of all groups

- **Found by:** a tester of the fixes (a model). It is what remains of [OVL2](OVL2.md), and 976560ba has it too.
- **Symptom:** with 1 Mbit/s on both links of one group, every write of the other group failed for the durable lag, in 3 of 3 runs. With 2 Mbit/s it did in 1 of 2.
- **Cause:** the group's seal does not finish while the links are that slow.
- **Open.** No fix was tried.
- **Test:** `tests/reproductions/overload/chk91_thin_group_cannot_finish_its_seal.py`, expected to fail.
