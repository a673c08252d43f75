# CHK12: an inaccessible witness file kept a process from returning (fixed)

- **Found by:** the tester of the fixes (a model). It was a regression of [RST9](RST9.md).
- **Symptom:** a data node that could not open one witness file stayed `joining` beside a healthy peer, and the loss of that peer took the group offline. An arbitrator in that state stopped service beside an absent node, and `status` advised a declaration.
- **Cause:** both waited for their files even where a primary could replace them.
- **Fix:** a successor gives up its suspended predecessor's place after `disk_timeout` of such errors while its group serves. An arbitrator follows the primaries, and is admitted once that has restored every log.
  Both still wait if no primary is left. `status` then names the process, and prints no declaration.
- **Cost:** that rejoin takes 2 s longer than in 0.5.0.
- **Tests:** `SuspendedNodeRejoinsAlthoughItCannotReadItsLastRecords`, `LiveNodesWaitUntilTheyCanReadTheirLastRecords`, `ServiceResumesFromThePrimariesWhileAFileCannotBeRead`, and the script `chk12`.
