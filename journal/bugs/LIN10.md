# LIN10: an index build on the losing side of a split ends after 4 to 5 s (open)

- **Found by:** the tester of recorded histories (a model).
- **Cause, from reading:** `IndexBuilder` repeats a step that was refused as unavailable.
- **Test:** `lin10_*.py` is expected to fail. No fix was tried.
