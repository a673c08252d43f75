# HIST4: a node that resumes sets a client's cluster time back

- **Found by:** the history tester (a model).
- **Symptom:** after a node had run for a moment between two pauses, `get_cluster_time()` was 1.7 s behind, and a new
  row expired early.
- **Cause:** a node took a clock report as current when it read it, and one notification moved both bounds of a client.
- **Fix:** a clock report now answers a request and echoes its send time; one whose round trip exceeds 200 ms is
  dropped. An accepted offset moves only as far as two consecutive readings agree. A client follows a step of over 100
  ms once a second node reports it, or one node for 2 s without contradiction.
- **Twins:** a pause between the readings of the monotonic clock and the wall clock set the time ahead; the rule of two
  readings covers that, except for the first reading of each clock.
- **Cost:** two more small frames each second between processes that already communicate. A real step of the clocks
  takes effect about 1 s later in nodes, and 1 to 3 s after that in clients.
- **Test:** `ClusterClockTest` and `ClusterTimeTest`. `FollowsAStepThatTwoNodesReport` replaces a test that required the
  bug (TEST33).
