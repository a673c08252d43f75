# MEMB173: a declaration with one full disk stops all service (open)

- **Found by:** the tester of the fix of [MEMB170](MEMB170.md) (a model).
- **Symptom:** one rack and the arbitrator were declared stopped while a disk of the other rack was full. All groups refused even reads
  until that disk was repaired; nothing was lost. Before that fix, reads continued and empty peers rejoined. The command reports that it
  had no effect, and its advice to start the absent nodes does not help.
- **Cause (read):** `is_kept_epoch_synced` needs that disk, and `ViewDraft::is_admissible` admits no peer meanwhile.
- **Status:** no fix has been attempted. A peer with an empty disk could be admitted safely. The fix of MEMB170 stays, because that bug lost data.
- **Test:** `test_declaration_with_a_full_disk_restores_service`, expected to fail.
