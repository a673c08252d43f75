# MEMB180: a declaration is withdrawn because of an incomplete forecast

- **Found by:** CI, in `test_empty_disk_of_a_declared_peer_does_not_hide_the_witness_log`.
- **Symptom:** `declare-stopped` announced a recovery, and then withdrew: "the remaining disks restore only epoch 0.0". It asked the operator to confirm
  a loss that did not exist, or failed with "node 1 still answers" if the cluster had recovered meanwhile. Nothing was lost.
- **Cause:** the nodes report their disks anew in each view. After a view that the declaration itself had caused, the command compared the confirmed epoch with a
  forecast from the first report, which was that of the empty disk.
- **Fix:** while a running node has not reported, a forecast below the confirmed epoch waits for up to `recovery_delay`, as the planner does. It permits no recovery meanwhile.
- **Cost:** a true withdrawal takes `recovery_delay` longer if a running node never reports its disk.
- **Test:** the same one, which now also rejects any withdrawal. It failed 3 of 8 runs without the fix, and none of 40 with it.
  It had a race of its own: it accepted any advice, also the one that `status` prints until node 1 answers. It now waits for the advice that names the disk.
