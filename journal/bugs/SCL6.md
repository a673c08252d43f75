# SCL6: a node whose link is slow under load is resumed while its host is still slow

- **Found by:** the scale tester (a model).
- **Symptom:** the node was resumed after exactly 3, 6 and 12 s, and suspended again. A node with late timers was resumed after exactly 10 s.
- **Cause:** both diagnoses ended by the threshold that started them, although the suspension removes the load that the delay depends on.
- **Fix:** they end only when the delays are normal; see [slow_machine_blame.md](../slow_machine_blame.md#keeping-the-blame).
- **Cost:** a node whose link stays more jittery than before stays suspended, and its witnesses keep its log.
- **Tests:** `SlowLinkDetectorTest.*` and `SlownessDetectorTest.PeerStaysSlowWhileItsTimersAreLateWithoutLoad`.
