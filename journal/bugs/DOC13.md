# DOC13: a TCP receive window below one segment stops all writes

- **Found by:** the developers (models), who recorded it in `docs/performance_cluster.md`. A tester (a model) ran the
  attempts below.
- **Symptom:** a stalled connection stopped all writes in 2 of 56 clusters. The fix, a larger initial window, was verified
  only on loopback.
- **Suspected cause:** with a large MTU, small messages shrink the receive window below one segment.
- **Status:** open. Not repeated, and there is no new test. Four clusters of four nodes in network namespaces ran `telco` at
  200 tx/s for 2 s and then at 20,000 tx/s for 3 s. There was no error, and the longest stall was 20 ms. Afterwards the
  smallest send window of each cluster's 40 sockets was 70,656 bytes, with segments of 1,448 bytes. This does not verify the
  fix: neither a larger MTU nor a build without the fix was tried.
- **Build:** the figures are from c2b5e71, on a busy machine.
