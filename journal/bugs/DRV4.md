# DRV4: a time zone that is first used without a free descriptor stays refused

- **Found by:** the driver tester (a model).
- **Symptom:** 22023 for `Europe/Berlin` until a restart.
- **Cause:** Abseil remembers a failed load.
- **Fix:** the gateway reads all zones at its start.
- **Twins:** the list of zone names.
- **Cost:** start-up time and memory for about 600 zones; not measured.
- **Test:** `test_time_zone_needs_no_descriptor`, which fails with 0.3.0.
