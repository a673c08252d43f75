# RST16: `max_mirror_bytes = 0` disabled the arbitrator's mirrored votes (fixed)

See [RST2](RST2.md).
