# OVL40: a held write times out although its node accepts writes again

- **Found by:** `MirrorScenarioTest.WritesResumeWhenTheDisksDo`, with about one seed in ten.
- **Symptom:** a write with a timeout of 1 s was refused once and never sent again, although the refusals ended 170 ms later.
- **Cause:** while a node refuses writes, one write probes it and the others are held. The probe had reached its own timeout, and nothing replaced it.
- **Fix:** 100 ms after a probe that has no successor, the oldest held write becomes the probe.
- **Cost:** at most ten more sends a second to a refusing node.
- **Test:** `RetryQueueTest.HeldWriteReplacesAProbeThatHasTimedOut`.
