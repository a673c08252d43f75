# RST6: an arbitrator with a full disk ignored its predecessor's mirror (fixed)

See [RST9](RST9.md).
