# TXN6

See [TXN19](TXN19.md), which has the same cause.
