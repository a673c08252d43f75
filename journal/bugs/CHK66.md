# CHK66

See [CHK62](CHK62.md).
