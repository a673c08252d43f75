# USE1

See [TXN8](TXN8.md), which has the same cause.
