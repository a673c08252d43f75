# TEST70: the test of a repeated confirmation did not wait for its precondition (fixed)

- **Symptom:** `test_declaration_asks_again_if_an_outdated_node_reports_its_disk_later` failed with "cluster recovery is in progress": once in a loaded run, and in 1 of 18 runs with
  random pauses of its processes.
- **Cause:** the test took the arbitrator's "no quorum" for that of the remaining live node, which had not noticed the end of the leader and still requested a fence. The outdated node
  therefore reported its disk at once, and already the first prompt named the loss. The test confirmed it, and the recovery waited for the test's `recovery_delay` of 60 s. The product was right.
- **Fix:** the test waits until the leader's last reply has expired, and then for an answer of that node. Its assertions are unchanged. It passed 120 runs with those pauses.
