# MEMB18: a stall of the only witness's disk discards the log

- **Found by:** the membership tester (a model).
- **Symptom:** all acknowledged commits were lost after a stall during 60 MiB of writes and the death of the live node.
- **Cause:** after `disk_timeout`, the witness dropped unwritten records and acknowledged again.
- **Fix:** it drops nothing, withholds acknowledgements while its memory is full, and reports `has_bad_witness_disk`.
- **Twins:** DISK6.
- **Cost:** without another safe witness, commits wait from `catch_up_log_bytes` of unwritten log until the disk works or the
  replica returns.
- **Test:** `WitnessLogScenarioTest.WitnessesWithStalledDisksBoundTheirMemoryAndDropNothing`.
