# CHK1: a resize hardly advances on overloaded cores

- **Found by:** a model tester, in 5 of 14 clusters under random faults on 2f0f4773, at a load average of 130 on 32 cores.
- **Symptom:** `cluster reconfigure` was incomplete 90 s after the last fault. The move of a partition of 2 MB took up to 30 s, and many were cancelled and started again. The clusters kept serving.
- **Control:** two of those seeds, repeated on less busy cores, passed.
- **Probable cause, not traced:** scheduling delays lower the copy rate to its floor of 128 KiB/s, as in [STR11](STR11.md).
- **Fixed** as [OVL9](OVL9.md).
