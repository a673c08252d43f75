# PLP42: COPY uses the first array for all rows

The same cause and fix as [PLP41](PLP41.md).
