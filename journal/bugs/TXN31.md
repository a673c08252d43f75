See [TXN30](TXN30.md).
