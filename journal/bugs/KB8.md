# KB8: an epoch could be reported protected too early (fixed)

- **Found by:** reading, after the model of the releases had shown the same gap. See [automatic_failover](../automatic_failover.md).
- **Symptom:** none was seen. Voter A syncs a watermark, loses its disk, and is admitted again through another supervisor by voters that lack it. B's stalled sync then ends.
  A supervisor that has missed all that counts A and B, although only B has the watermark, and a promotion without B discards the epoch.
- **Cause:** `ProtectionTracker` counted reports of any age.
- **Fix:** as for a release, the majority must have held the watermark at one time. The tracker notes the reported watermarks, the supervisor announces at once, and the epoch is protected when a majority
  of the same processes has answered. Several such notes can wait, so a round trip that is longer than an epoch stops nothing.
- **Rejected:** ignoring old reports, which would rest on clock rates.
- **Cost:** one round trip within the standby's site before an epoch is protected, and one more announcement in each epoch.
- **Test:** `ProtectionTrackerTest.MajorityMustHoldTheWatermarkAtOneTime`.
