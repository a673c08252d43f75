# CHK43: DROP ... CASCADE leaves the views during an upgrade

- **Found by:** a tester of the fixes (a model).
- **Symptom:** before `cluster finalize`, the statement succeeded, and the view remained.
- **Cause:** the removals are options of the schema change, which need protocol version 6.
- **Fix:** the gateway removes the remaining ones in a second change.
- **Cost:** below version 6, the two changes are not atomic.
- **Test:** the script of CHK43.
