# TXN13: the library, `import` and row expiry left orphans

See [GW180](GW180.md).
