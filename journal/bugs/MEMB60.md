# MEMB60: an absent replica cannot take over after overlapping faults

- **Found by:** the simulator, with `--takeover`.
- **Symptom:** on a91431c, seeds 27 and 137 of 300 end with "cluster recovery waits for a disk" after the peers of the long absent
  nodes are erased.
- **Cause:** not examined. In seed 27 both witnesses of the groups had crashed and restarted, and one group had been offline. It
  has not been tried on real processes.
- **Status:** open; no fix has been attempted.
- **Test:** `tests/known_issues/test_simulated_takeover.py`, which is expected to fail.
