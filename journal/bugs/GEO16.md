# GEO16: stalled disks stop an armed primary

- **Found by:** the sites tester (a model).
- **Cause:** a node needed the failover lease until a view ended the released term, and a view needs disks.
- **Fix:** a node that has learned of the release needs no such lease, because no failover of that term can follow.
- **Cost:** none.
- **Test:** `FailoverTest.ReleaseNeedsNoDiskOfThePrimary`.
