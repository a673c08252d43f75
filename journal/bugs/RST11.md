# RST11: a retired node left its mirror (fixed)

See [RST12](RST12.md).
