# PLP17, PLP18: set_config within a function had no effect, and outlived its handler

- **Found by:** the tester of routines (a model).
- **Symptoms:** a function stored the billing day of the old time zone (PLP17), and a handler kept the zone of its block (PLP18).
- **Causes:** the interpreter planned each statement for the zone of its caller's start. A handler undid only steps.
- **Fix:** it plans for the session's current zone. `set_config` registers an undo action with the transaction, which a handler runs.
- **Open:** the rest of the SQL statement that has called the function keeps the old zone.
- **Cost:** none.
- **Test:** `tests/gateway/test_function_settings.py`.
