# MEMB248: a simulated recovery waits for a disk although all processes run (open, no test)

- **Found by:** `tessdb_sim --seed 4500060621` on 2f0f4773, one of 66,600 seeds. The run reports no loss or wrong answer.
- **Symptom:** groups of 3, with nodes 3 and 6 absent and the arbitrator as the witness. After the other nodes' disks are erased, view 40 promotes nodes 3 and 6, and they serve briefly.
  Then all nodes report "cluster recovery waits for a disk that knows the last durable epoch" until the run's timeout.
- **Cause:** not traced.
- **Possibly related:** seed 4600000685 fails in the same phase, on 2f0f4773 and 8e6c93f5, with "the cluster waits, and no process says for which nodes".
