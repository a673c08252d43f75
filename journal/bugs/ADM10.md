# ADM10: a reset connection lets a planned switch end a backup

- **Found by:** the tester of administration (a model).
- **Symptom:** while a switch waited for a slow backup, one reset of the backup's connections made it start again.
- **Cause:** the primary took the reader for gone until its next page request, which a slow reader sends late.
- **Fix:** a switch within the group no longer ends a scan ([SCL1](SCL1.md)). For a move, the primary waits 500 ms, and the library announces its scans on each new connection.
- **Cost:** a switch waits 500 ms longer for the scan of a crashed client.
- **Test:** `ScanScenarioTest.MoveWaitsForAnIdleReaderWhoseConnectionsAreReset`.
