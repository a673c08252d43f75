# MEMB185: a simulated recovery asks for a backup

- **Found by:** the simulator, in 1 of the 8,000 seeds from 940000001 on cfe3bbf: `tessdb_sim --seed 940000181 --trace logs`.
- **Symptom:** in the check that runs without the peers of the stopped nodes, six nodes wait for a disk that restores the epoch after the
  durable one in group 2. `status` advises a backup.
- **State:** open. The cause was not traced, no fix was attempted, and it has not been seen on real processes. It may be a case of [MEMB184](MEMB184.md).
