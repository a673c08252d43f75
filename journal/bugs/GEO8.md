# GEO8: paused nodes retire with a subscription's log

See [ADM16](ADM16.md).
