# CHK54: a large schema change is refused for its own prepares

- **Found by:** CI, in `test_large_requests_beside_charging[LargeSchemaChanges]`. It is a regression of [SCL3](SCL3.md).
- **Symptom:** on nodes with 512 MiB, `create_table` with a large check failed with `kOverloaded` until its timeout. With four copies of the test at once, most runs did so.
- **Cause:** the prepares of the change fill half of a small mirror. The workers then refused its remaining prepares and its decision, in every attempt.
- **Failed attempts:** exempting only the participants, first for large changes and then for all. The home checks the admission again before it decides.
- **Fix:** once its home has admitted a catalog change, no worker's backlog refuses it. A refusal of the whole cluster still does.
- **Cost:** a worker with a backlog takes the records of one more schema change at a time.
- **Test:** that test, unchanged. Eight of eight runs passed, four at a time, in about 7 s each.
- **Review:** the exemption had no bound. A loop of changes with a healthy home could log past a throttled worker for ever. Once 256 KiB have passed a backlog, the next change now waits until they are durable,
  or passes by its age. `WriteAdmissionTest.SchemaChangesPassAParticipantsBacklogOnlyUpToALimit` shows that.
