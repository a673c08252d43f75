# TXN28

See [TXN1](TXN1.md), which has the same cause.
