# SCL6: a node whose link is slow under load is resumed while its host is still slow

- **Found by:** the scale tester (a model).
- **Symptom:** the node was resumed after exactly 3, 6 and 12 s, and suspended again. A node with late timers was resumed after exactly 10 s.
- **Cause:** both diagnoses ended by the threshold that started them, although the suspension removes the load that the delay depends on.
- **Fix:** they end only when the delays are normal; see [slow_machine_blame.md](../slow_machine_blame.md#keeping-the-blame).
- **Status:** partly fixed. On a host with a load average of 120, the script still showed two resumptions, after 3 and 6 s, and a variant with longer bursts after 9 and 12 s. The
  tolerance includes the neighbor's link delay and the node's own timer delay, which probably hide the jitter there. On a quieter host the script caused no suspension, so the
  fix for links has only passed unit tests. A node with late timers stayed suspended for the remaining 20 s of one run on real processes.
- **Cost:** a node whose link stays more jittery than before stays suspended, and its witnesses keep its log.
- **Tests:** `SlowLinkDetectorTest.*` and `SlownessDetectorTest.PeerStaysSlowWhileItsTimersAreLateWithoutLoad`.
