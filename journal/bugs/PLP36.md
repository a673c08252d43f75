# PLP36: a slow filter blocks its thread

The same cause and fix as [PLP15](PLP15.md).
