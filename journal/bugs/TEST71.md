# TEST71: a move at its minimum rate outlasts the simulator's timeout

- **Found by:** `tessdb_sim --seed 4500022742` on 2f0f4773, one of about 26,500 seeds: `after the loss of a group: ... did not become healthy`.
- **Symptom:** the move of partition 1 is still copying when `Cluster::wait_until_healthy` times out after 30 s. With a longer wait, it completes
  after 41.6 s, without a cancellation, and all final checks pass.
- **Cause:** the timeout ignores the copy rate that the seed has drawn. `min_copy_bytes_per_second` is 256 KiB/s, of which a move gets a third. The source has three
  workers and two learners, which leaves 14,563 B/s for each copy. One learner received 439,823 bytes in 30 s, so `CopyPacer` stayed at that minimum.
  The partition had 339 KB at the start, and grew under the load. The default minimum is 512 times as high.
- **Rejected:** a longer timeout, and one that is extended while a copy progresses. Both would pass runs that the check now fails, such as those with a copy that restarts.
- **Fix:** each partition that moves extends the timeout once, by its size at the minimum rate, and only while it moves. A copy that keeps restarting still fails.
- **Test:** the seed, with the product of 0.5.0.
