# LIN3: a crash loop of the arbitrator lost commits (fixed)

See [RST7](RST7.md).
