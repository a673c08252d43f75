# MEMB91: a cluster with little CPU time never reconnects after a split (open)

- **Found by:** `test_twelve_nodes_rejoin_after_a_split_and_serve_alone` on 2 cores, where it fails, also with the programs of 0.3.0.
- **Symptom:** 120 s after the heal, no node of 24 served. The control threads spent 45% of the CPU time in `libcrypto`.
- **Cause (read):** a silent link is reset every 400 ms, and `Connector::cancel_dial` then aborts a handshake that is in progress.
  Once handshakes take longer than that, none completes. The one failure of that test on 32 cores (TEST6) may have the same cause.
- **Fix:** none has been attempted. A reset should spare a connection that has made progress since the previous one.
- **Test:** `tests/known_issues/test_reconnection.py`.
