# ENG19: an index keeps the memory of removed entries

- **Found by:** the engine tester (a model).
- **Symptom:** a node grows by 437 MiB with a limit of 256 MiB.
- **Cause:** long keys and tree nodes were heap allocations. The remaining ones kept their slabs, which the limit did not count.
- **Fix:** long keys and leaves of 16 entries are blocks of the worker's row allocator. So compaction moves them, rows reuse
  their space, and what remains free counts toward the limit. Only the tree above the leaves is on the heap.
- **Rejected:** the allocator for blocks that cannot move. It would count the free space, but rows could never reuse it.
- **Cost:** a long key takes about 10 bytes more. The speed of an index was not measured.
- **Test:** `IndexCompactionTest`. The script of the report passes.
