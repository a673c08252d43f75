"""PLP17. SQL17, FN1: set_config('TimeZone', ...) applies to the following statements of a function.

A function that sets the subscriber's zone still converts times in the zone of the statement's
start, so it stores the wrong billing day. The control sets the zone before the call.
"""

from reproductions.routines.support import run_cases

SETUP = [
    "CREATE TABLE call (id int PRIMARY KEY, start_time timestamptz, billing_day date)",
    "INSERT INTO call VALUES (1, '2024-01-31 23:30+00')",
    """CREATE FUNCTION set_billing_day(p_id int, zone text) RETURNS void LANGUAGE plpgsql AS $$
       BEGIN
         PERFORM set_config('TimeZone', zone, true);
         UPDATE call SET billing_day = start_time::date WHERE id = p_id;
       END $$""",
]
STEPS = ["SELECT set_billing_day(1, 'Europe/Berlin')",
         ("SELECT billing_day FROM call", ["2024-02-01"])]

run_cases({"billing day in Berlin": STEPS},
          {"billing day in Berlin": ["SET TIME ZONE 'Europe/Berlin'", *STEPS]}, SETUP)
