# MEMB92: overlapping faults cause a needless recovery or an endless wait (open)

- **Found by:** the simulator, in 14,800 new seeds on 9577e09. None has been tried on real processes.
- **Symptom:**
  - 810001561 and 810012999: a cluster recovery although a node of each group has survived (P1). In both, nodes crash during the
    outage of a rack, and then the arbitrator crashes.
  - 810013895: no disk restores a group. A file of its last replica had been damaged before all processes crashed.
  - 810005339: no node serves although one of each group runs.
  - 810000693 fails a takeover, like MEMB60.
- **Cause:** not examined. They may be separate bugs, or faults of the monitor.
- **Test:** `test_failed_seed_passes`. Any change of the product makes each seed a different run.
