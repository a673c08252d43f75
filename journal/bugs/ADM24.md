# ADM24: `cluster finalize` ends a running archive (open)

- **Found by:** the tester of the operator's tools (a model).
- **Symptom:** the archive of the previous release exits with "the highest version of the consumer is 5".
- **Cause:** a node refuses every consumer below the active version, and `finalize` does not know the versions of the consumers.
- **So far:** the manual upgrades consumers first. That is no fix. Whether the consumers of 0.5.0 can decode the log of version 6 has not been checked.
- **Test:** `adm24_*.py` is expected to fail.
