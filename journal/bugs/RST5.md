# RST5: exit code 0 while a successor waited for its address (fixed)

See [RST12](RST12.md).
