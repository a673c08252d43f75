# GEO17, GEO19, GEO21: the log for an absent reader fills the disks

- **Found by:** the testers of the sites and of the operator's tools (models).
- **Symptom:** on disks of 512 MiB, over 4 times the memory limit, all writes stopped after about 5,000 updates of 100 KB. The reader was an absent consumer (GEO17),
  an absent standby (GEO19), or the lost site after a promotion (GEO21). `subscription drop` was refused too, and no command released the log of GEO21.
- **Cause:** the retention was 8 GiB on any disk.
- **Fix:** the retained log leaves a quarter of the disk free, but may always use one quarter. A reader that needs more fails or is copied again, as at the limit of 8 GiB.
- **Rejected:** a limit from the free space alone. Another program that fills the disk for a moment would then end every consumer that lags. With the floor, a disk of 32 GiB or more keeps the whole default.
- **Cost:** one `statvfs` for each release of files, while a reader exists.
- **Tests:** `DataDirectoryTest.RetainedLogLeavesAQuarterOfTheDiskFreeButMayAlwaysUseOne`, and `geo17_*.py`. The scripts of GEO19 and GEO21 passed, and were not kept, because each takes 46 s.
