# TXN9

See [PLP44](PLP44.md), which has the same cause.
