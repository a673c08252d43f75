# CHG5: an accepted resize leaves a worker at 111%

- **Found by:** the tester of the charging service (a model).
- **Symptom:** writes failed with `out_of_memory` on a node at 78%.
- **Cause:** each worker's limit followed its number of partitions, not their sizes.
- **Fix:** workers tell each other their use. Each may add a part of what all of them leave, so they become full together.
  Outcomes and retained results keep the fixed shares.
- **Twins:** a changed `worker_count` and the balancer's moves need no check of their own.
- **Cost:** one comparison in each poll of a worker, and a message to each other worker for every 1/4,096 of the limit.
- **Test:** `test_workers_share_the_memory_limit_by_the_sizes_of_their_partitions`. It fails with 0.3.0.
