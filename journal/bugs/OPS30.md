# OPS30: a rejecting link in a new group causes up to 180 views a second

- **Found by:** the tester of the operator's tools (a model).
- **Symptom:** the two nodes are admitted and suspended in turn.
- **Cause:** read: the admission into a group without partitions needed no contact with the peer.
- **Fix:** those of MEMB13 and MEMB26: a learner with a broken link to a live node is not admitted.
- **Cost:** none.
- **Test:** `test_rejecting_link_in_new_group_keeps_the_view_stable` in `tests/fault/test_network_faults.py`.
