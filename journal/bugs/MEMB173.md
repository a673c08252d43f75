# MEMB173: a declaration with one full disk stops all service (partly fixed)

- **Found by:** the tester of the fix of [MEMB170](MEMB170.md) (a model).
- **Symptom:** one rack and the arbitrator were declared stopped while a disk of the other rack was full. All groups refused even reads
  until that disk was repaired; nothing was lost. Before that fix, reads continued and empty peers rejoined. The command reported that it
  had no effect, and its advice to start the absent nodes did not help.
- **Cause:** `is_kept_epoch_synced` needed that disk, and `ViewDraft::is_admissible` admitted no peer meanwhile.
- **Fix:** a group whose live nodes all have bad disks admits a peer that has started empty during the declaration, so its disk has no other history. That view raises the kept
  epoch to the one of the copy, and the recovery does not wait for the bad disk. `status` names the disk and both remedies, and the command says that it has stopped the service.
- **Remainder:** no reads until then. Reads in the old generation would let a transaction see both histories, which is MEMB170, and a new generation starts only from disks.
- **Cost:** one more epoch of the discarded history counts as `durable`, as after the repair of the disk. Without an arbitrator, the repaired group waited 5 s for its witness.
- **Tests:** `test_empty_peer_replaces_a_full_disk_during_a_declaration`, which fails without the fix. `test_declaration_with_a_full_disk_restores_service` is expected to fail.
