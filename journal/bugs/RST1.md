# RST1: the mirrored votes were not written again (fixed)

See [RST2](RST2.md).
