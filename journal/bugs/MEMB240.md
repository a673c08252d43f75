# MEMB240: two simulated runs do not become healthy (open, no test)

- **Found by:** `tessdb_sim --seed N` on 7d2c6d02. Neither run reports a loss or a wrong answer.
- **3100005527:** `cluster stop` fails with "the last epoch was not durable", although durable epochs advance. A group had just been offline.
- **3100005965:** the arbitrator exits, and the only live nodes of two of the three groups crash. No quorum forms after all have restarted.
- **Cause:** not traced.
