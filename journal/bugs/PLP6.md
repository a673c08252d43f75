# PLP6: a trigger copies another serial value

The same cause and fix as [PLP4](PLP4.md).
