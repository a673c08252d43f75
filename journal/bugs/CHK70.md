# CHK70: a pause of the peer ended the copy of the retained log (fixed)

- **Found by:** a tester of recent fixes (a model), as a gap in the fix of [KB9](KB9.md).
- **Symptom:** a peer paused for 300 ms while a replaced disk copied its log. `status` showed both disks as complete, and replacing the second one lost 30,000 unread changes.
- **Cause:** without a counted peer, `RetainedLogCopier` recorded every remaining partition as checked.
- **Fix:** a copy that has stored records waits for a peer, and its disk stays incomplete. Any other partition that a member of the group could not be asked for is repeated when the counted peers change.
- **Rejected:** always waiting. A restarted node with a complete log would then be incomplete for as long as its peer is down.
- **Cost:** a disk whose only peer leaves before the first record is stored shows as complete until that peer returns.
- **Test:** `CopyOfTheRetainedLogContinuesAfterASuspensionOfItsSource`.
