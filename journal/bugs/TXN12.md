# TXN12: the library and `import` violated a partial unique index

See [GW180](GW180.md).
