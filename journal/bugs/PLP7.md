# PLP7: a trigger's subquery runs once for all rows

The same cause and fix as [PLP4](PLP4.md).
