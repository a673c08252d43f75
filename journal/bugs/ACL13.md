# ACL13

See [GEO1](GEO1.md), which has the same cause.
