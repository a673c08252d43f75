# PLP9: a checking trigger sees the state after the write

The same cause and fix as [PLP4](PLP4.md).
