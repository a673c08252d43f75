# TXN25: a failed call commits its debit

The same cause and fix as [PLP1](PLP1.md).
