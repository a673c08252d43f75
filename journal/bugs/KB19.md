# KB19: the library stored invalid JSON and arrays

See [GW180](GW180.md).
