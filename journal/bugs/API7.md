# API7 and LIN12: the destructor omits callbacks

- **Found by:** the testers of the library and of recorded histories (models).
- **Symptom:** a call got no callback if it was the 17th of a series during the destruction, or was started by the callback of a waiting scan.
- **Cause:** the cancellation made 16 rounds, and ended waiting scans after the last one.
- **Fix:** each round ends the scans too, and the rounds continue while callbacks start calls.
- **Remainder:** a callback that repeats a cancelled call would never let the destructor return, so it stops after 100,000 further calls, as the manual says.
- **Cost:** such an endless series delays the destructor by a fraction of a second.
- **Tests:** `CancellationTest`, and both scripts.
