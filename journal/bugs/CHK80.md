# CHK80, CHK81: a few milliseconds of jitter stall copies and imports

- **Found by:** the tester of the fixes of SCL7 and OVL3 (a model). No release had it.
- **Symptom:** with a one-way delay that changes every 50 ms within 1 to 4 ms, a rejoin of 31 MiB took 34 s instead of 0.9 s. Imports were 15 to 50 times slower.
- **Cause:** each late period of 20 ms counted as a queue, and halved the `TransferWindow`. Its tolerance rose only if it was late for two thirds of the time, and only to the lowest late delay.
- **Fix:** copies no longer use that window, so they are never slower than in 0.5.0. Backlogs and loads stop using it once the link proves fast, the window reaches its minimum, or a queue starts at under half of the rate
  of an earlier one ([transfer_windows.md](../transfer_windows.md)). The slow start takes about the same time at any distance.
- **Failed attempt:** a tolerance of 1.5 times the recent peak delay (cfb7b352). It passed these cases, but guaranteed no rate.
- **Result:** the rejoin takes 1.2 s with delays of 1 to 4 and of 2 to 10 ms. The import of 60 MB takes 1.0 s with 1 to 12 ms, 2.5 s with 10 to 30 ms and 2.2 s with a constant 40 ms, as before the regression.
- **Cost:** [HIST12](HIST12.md) stays open, and a backlog can fill a fast link as in 0.5.0.
- **Tests:** `VaryingDelayDoesNotSlowACatchUp` and `LinkWindowTest.DelaysOfABusyHostEndThePacingSoon`.
