# ENG6: a caller-driven client with rare calls never reconnects

- **Found by:** the engine tester (a model).
- **Symptom:** after one outage, every call failed within 1 ms.
- **Cause:** an unavailable client failed each call at once, so it never polled long enough for a handshake.
- **Fix:** an idle client that was not polled for 100 ms gets `unavailable_timeout` again.
- **Cost:** during an outage, such a call fails after 250 ms instead of at once.
- **Test:** `FailoverTest.CallAfterATimeWithoutPollsWaitsForAReconnection`.
