# PLP35: a trigger resolves names in the calling statement

The same cause and fix as [PLP4](PLP4.md).
