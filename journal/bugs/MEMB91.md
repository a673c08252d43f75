# MEMB91: a cluster with little CPU time never reconnects after a split

- **Found by:** `test_twelve_nodes_rejoin_after_a_split_and_serve_alone` on 2 cores, where it fails, also with the programs of 0.3.0.
- **Symptom:** 120 s after the heal, no node of 24 served. The control threads spent 45% of the CPU time in `libcrypto`.
- **Cause:** a silent link was reset every 200 or 400 ms, which aborted its handshake or closed the connection that had just opened.
  Once handshakes took longer than that, each was repeated, and made the others slower.
- **Fix:** `Transport::reset_link` keeps a connection on which TCP does not retransmit, unless it has been silent for 300 ms plus eight
  times the longest recent delay of a handshake step. A handshake that the peer has answered gets another second. After a real
  partition TCP retransmits or has not connected, so those connections are replaced as early as before.
- **Twins:** the handshakes of a burst, also those of clients, took turns and so reached `handshake_timeout` together. The oldest now
  runs first, the time that its input waits for the thread does not count, and no TLS work is done for a peer that has left.
  The client's resets apply only to links that have answered, and the gateway's login has 60 s.
- **Result:** 24 nodes on one core reconnect in 3 to 7 s, with about 350 connections. On 2 cores that other work also used, the test that found the bug
  now rejoins in 8 to 12 s, but it passed none of 5 runs: four measured a `time_to_refuse_ms` of 3.2 to 8.7 s instead of at most 3 s, and in one the history recorder did not start.
  The logs of such a run show that all 12 nodes refused after 1.0 s. The rest was the time of two consecutive `status` commands, which [MEMB200](MEMB200.md) shortens.
  The harness now also takes the refusal from the status that shows the failover.
- **Still open:** with both changes that test passed 3 of 11 runs on 2 cores of a host with 4 to 6 runnable threads for each core. Five measured 3.2 to 4.4 s;
  in the two whose logs were read, the nodes had refused after about 1 s. In three, `cluster init` did not finish within 60 s, because handshakes timed out. It passed its one run on 2 cores without other work.
  With release 0.5.0 it passed 7 of 7 runs on 2 cores of a host with 3 to 4.5 runnable threads for each core. No change was aimed at it, so it stays listed.
- **Failed attempt:** fixed limits of 300 ms, and 2 s for an answered handshake. After 38 s and 6,500 connections, no node had returned.
- **Cost:** a path that acknowledges data but drops it, as a faulty proxy can, is reset later while handshakes are slow.
  A handshake whose answer a partition has just cut off is repeated up to 1 s later.
- **Tests:** `tests/fault/test_reconnection.py` and `TransportTest.ResetsSpareAConnectionThatMakesProgress`.
