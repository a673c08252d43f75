# LIN4

See [GEO6](GEO6.md), which has the same cause.
