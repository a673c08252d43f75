# ENG19: an index keeps the memory of removed entries

- **Found by:** the engine tester (a model).
- **Symptom:** a node grows by 437 MiB with a limit of 256 MiB.
- **Cause:** suspected: long entries are separate heap allocations whose slabs stay in use, and only row allocators are compacted.
- **Status:** open; no fix has been attempted.
- **Test:** `test_scripts.py` in `tests/known_issues` runs its script, which is expected to fail.
