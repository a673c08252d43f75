# PLP32: import stores invalid typed values

It has the cause and the fix of [ADM4](ADM4.md).
