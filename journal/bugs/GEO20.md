See [GEO4](GEO4.md).
