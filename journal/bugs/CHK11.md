# CHK11

See [CHK10](CHK10.md).
