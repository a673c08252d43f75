# MEMB249: a simulated recovery after a declaration discards a durable epoch (open, no test)

- **Found by:** `tessdb_sim --seed 4700005927` on 8e6c93f5. It also fails on 2f0f4773: "P2: view 17 discards the durable epoch 1.869000000103".
- **Sequence:** node 4 is absent, and its peer, node 3, exits, so their group goes offline from epoch 105. Node 3 returns and crashes, while most other processes lose power. The simulator runs
  `cluster declare-stopped 3`, and the cluster recovers epoch 102 from node 4 and its witnesses' files.
- **Not traced:** a declaration may give up durable epochs that only the declared node has, so the check may be wrong. If the remaining files had epoch 103, this is a loss.
