# GEO19: an absent standby fills the disks of the primary

It has the cause, fix and test of [GEO17](GEO17.md).
