# MEMB90: the ends of a rejecting link are suspended in turn

- **Found by:** `test_rejecting_link_between_groups_keeps_one_end_suspended`.
- **Symptom:** up to 13 views in 2 s before one end stayed out.
- **Cause:** a node stopped probing a refusing peer as soon as that was suspended, so its suspicion ended. The peer was resumed
  unless its own rotation had reached the link meanwhile.
- **Fix:** the probes continue for two rotations.
- **Cost:** after a crash, other nodes try that port ten times a second for up to 5 s with 24 nodes.
- **Test:** the same. It failed in 6 of 18 runs before, and in none of 18 afterwards.
