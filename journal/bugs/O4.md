# O4: a kill during a stalled resize invalidated the mirror (fixed)

- **Found by:** the reviewer of the structure (a model), by reading.
- **Cause:** a successor rejects a file that changed over 250 ms after its writer's last stamp. A resize faults pages in, each fault sets the change time, and memory reclaim has no time limit.
- **Fix:** the header has a flag during a resize, and the reader then accepts any change time.
- **Cost:** a copy that is taken during a resize, and is later written back into the same file, is not detected.
- **Test:** `SharedMemoryAcceptsAFileWhoseWriterEndedDuringAResize` builds that header; no test stalls a real resize.
