# TEST81: the test of shared connections fails on a busy host

- **Found by:** CI, twice in one run of `test_only_replicas_connect_to_workers[True]`. Release 0.5.0 had the connection in 14 of 150 starts.
- **Wrong guess:** a worker that replies before it has a topology. Opening a channel for that case left 2 failures in 120, and was not kept.
- **Cause:** the test. After 10 ms without an answer, as during a TLS handshake, the write guard probes the control thread, which connects to the worker to reply.
  The sockets do not show which thread has connected.
- **Fix:** a counter shows those probes. The test allows one connection for each probed worker, and still none without a probe.
