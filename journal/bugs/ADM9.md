See [TXN7](TXN7.md).
