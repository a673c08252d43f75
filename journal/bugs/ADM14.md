See [ADM1](ADM1.md).
