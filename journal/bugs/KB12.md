# KB12: only gateways enforced foreign keys

See [GW180](GW180.md).
