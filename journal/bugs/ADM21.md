See [ADM2](ADM2.md).
