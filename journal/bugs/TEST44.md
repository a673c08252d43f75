# TEST44: `wait_for_durable_epochs` raises `TypeError`

- **Found by:** a tester (a model), once, under load.
- **Cause:** a status in which no process answers in time has no generation, and the harness compared it with a number.
- **Fix:** it waits for a status with a generation. The wait for a recovery in `offline_scenarios.py` had the same mistake.
- **Test:** none of its own; the failure was not reproduced.
