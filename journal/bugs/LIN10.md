# LIN10: an index build on the losing side of a split ends after 4 to 5 s

- **Found by:** the tester of recorded histories (a model).
- **Cause:** `IndexBuilder` repeated a step that was refused as unavailable 20 times.
- **Fix:** it repeats no step once the client is cut off, which is when every other call ends.
- **Cost:** a build waits about 1 s less for nodes that report that they cannot serve.
- **Test:** `CallProgressTest.IndexBuildEndsWithin3SecondsOfASplit`.
