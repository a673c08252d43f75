# TEST46: the test of a broken link between nodes without peers fails on a busy host

- **Found by:** runs of the test suite. `test_broken_link_between_nodes_without_peers` failed in 2 of 16 runs in which each process was paused at random
  for up to 1.6 s, in none of 24 with pauses of up to 0.6 s, and in none of 30 beside busy loops.
- **Causes:** both are in the test.
  1. It expected node 1 to stay live. A pause had suspended that node before the fault, so node 3 was the leader, and the leader's group stays online ([DOC9](DOC9.md)).
  2. It reads one status, and a pause exceeded the quorum timeout just then. The node refused requests for 23 ms.
- **Fix:** the test expects the node that led at the split. It and its twin with a silent rack have the marker `timing`, with the same assertions.
- **Rejected:** waiting for a status that serves. That would accept a cluster that serves only intermittently.
