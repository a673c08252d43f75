# RES10: empty tables take a node past its share

- **Found by:** the limits tester (a model).
- **Symptom:** 200 empty tables with eight unique keys took 911 MiB.
- **Cause:** the first erasure allocated 32 KiB of stripe versions for each table and partition, which no limit counted.
- **Fix:** up to 256 stripes are stored sparsely, and their memory counts like free space beyond the allowance.
- **Cost:** a binary search instead of an array access in tables with few written stripes.
- **Test:** `StripeMemoryTest`.
