# OPS30: a rejecting link in a new group causes up to 180 views a second

- **Found by:** the tester of the operator's tools (a model).
- **Symptom:** the two nodes are admitted and suspended in turn.
- **Cause:** read: the admission into a group without partitions needed no contact with the peer.
- **Status:** its script passed in 2 of 2 runs after the fixes of MEMB13 and MEMB26. No tester has checked that.
- **Test:** `test_scripts.py` in `tests/known_issues` runs its script, which may fail.
