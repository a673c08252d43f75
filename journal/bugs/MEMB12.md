# MEMB12: `status` shows `memory+disk` for an outdated node

- **Found by:** the membership tester (a model).
- **Symptom:** a node that was cut off kept both flags.
- **Cause:** they described the node's own view.
- **Fix:** they are false unless the newest view lists the process as live, and the process has evidence of a quorum.
- **Cost:** a cluster without a quorum shows no complete copy.
- **Test:** `test_status_shows_no_complete_copy_on_a_node_that_is_cut_off`. It fails with 0.3.0.
