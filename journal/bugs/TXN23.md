# TXN23

See [TXN15](TXN15.md), which has the same cause.
