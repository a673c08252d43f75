# GEO21: a promoted site fills its disks

It has the cause, fix and test of [GEO17](GEO17.md).
