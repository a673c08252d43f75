# CHK63

See [CHK60](CHK60.md).
