# RST13: the witness logs of a failed exit were ignored (fixed)

See [RST12](RST12.md).
