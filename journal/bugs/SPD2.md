# SPD2: most requests fail while a rack is absent and the arbitrator's link is too slow

- **Found by:** a developer (a model), on 24 machines. [The runs](../round_trips.md#faults) have the figures.
- **Cause:** the arbitrator must then hold every commit, so that any two of the three failure domains have it. The log of 250,000 `charging` tx/s is about 240 MB/s, and its link carried 95.
- **Partly fixed:** under 10,000 tx/s completed at c17ea867. With the replication window (53a603da) and smaller close records (7e908c59), about 60,000 do.
- **Open:** no change can commit more than the link carries. But reads still wait behind the writes and fail with them, and the first 10 s complete far less than the link allows.
- **Test:** none on real processes. A simulator scenario covers the window.
