# TXN16

See [TXN24](TXN24.md), which has the same cause.
