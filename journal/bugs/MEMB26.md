# MEMB26: one rejecting link between two groups suspends and resumes its ends forever

- **Found by:** the core tester (a model).
- **Symptom:** about one view a second.
- **Cause:** a node stopped probing a peer that refused connections, and so forgot the refusal.
- **Fix:** it keeps probing while that peer is live.
- **Twins:** the new property test `BrokenLinksTest.ProposersReachAStableView` failed in 5 of 400 seeds, for two causes that are
  fixed too. A proposer that did not reach a live node ignored a learner's broken link to it. A proposer that left a witness out
  ignored that witness's suspicion, and cancelled its seal.
- **Several broken links:** 9 of 3,000 seeds still did not settle. A proposer that reached no member of a node's ack set took
  that node for stopped, and admitted a learner that could not reach it. A replica was also promoted although it could not reach
  the leader or another live node. Both now need evidence. Of 6,000 seeds, one then failed: another proposer resumed a node that
  the leader had suspended for an offline group. While one is sealed, only a working leader admits. The test has seven of these seeds.
- **Cost:** none.
- **Test:** `test_rejecting_link_between_groups_keeps_one_end_suspended` in `tests/fault/test_network_faults.py` fails with 0.3.0.
