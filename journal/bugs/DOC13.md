# DOC13: a TCP receive window below one segment stops all writes

- **Found by:** the developers (models), who recorded it in `docs/performance_cluster.md` of commit 1446a4f. A tester (a model) ran the
  attempts below.
- **Symptom:** a stalled connection stopped all writes in 2 of 56 clusters. The fix, a larger initial window, was verified
  only on loopback.
- **Suspected cause:** with a large MTU, small messages shrink the receive window below one segment.
- **Status:** it does not repeat between network namespaces, on Linux 7.3 like the original.
  - With an MTU of 1,500, four clusters of four nodes ran `telco` at 200 and then 20,000 tx/s without an error.
  - With the original MTU of 60,000, eight nodes ran `charging` at 200 and 20,000 tx/s in turn, without an error. In 5,735 samples
    of their sockets, each send window held at least two segments. With the fix disabled through `LD_PRELOAD`, the smallest of 4,579
    held 1.5 segments, and nothing stalled either.
  - The messages of `SocketTest.ReceiveWindowExceedsTheSegmentSizeAfterSmallMessages`, sent between two namespaces with segments of
    59,948 bytes, left a window of 409,600 bytes with the fix. Without it, 84,524 to 126,805 bytes remained (three runs each).
- **Test:** that one, on loopback.
