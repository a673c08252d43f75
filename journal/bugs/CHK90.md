# CHK90: after one pause, the replication window refuses writes without end on a slow network

- **Found by:** a tester of the fixes (a model). It is a regression of 53a603da.
- **Symptom:** the round trip rises to 150 ms, and a node pauses for 1.5 s. From 10 s later, 5,245 requests failed in 20 s.
- **Cause:** the window allows for the shortest delay that it has ever seen, so it was below the writes of one round trip. Its own refusals kept it in force.
- **Fix:** the shortest delay is that of the last 2 to 4 s without a refusal. And the window lapses 2 s after the durable epoch was last late. If that recurs within 5 s, the time doubles, up to 16 s.
- **What failed:** the lapse alone. On that network the epoch is late again and again, so 1,598 requests still failed.
- **Open:** a path that becomes longer while the epoch is late keeps the small window until a lapse lasts 2 s.
- **Cost:** behind a thin link, each lapse lets the queue grow until the epoch is late again.
- **Test:** `ReplicationWindowTest`.
