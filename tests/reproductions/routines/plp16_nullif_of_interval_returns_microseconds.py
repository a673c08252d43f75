"""PLP16. TYPE1, SQL2: NULLIF of intervals returns its first argument.

It returns the comparison's operand, a bigint of microseconds. Assigned to an interval variable,
90 seconds become 25,000 hours. The control uses CASE.
"""

from reproductions.routines.support import run_cases

SETUP = ["CREATE TABLE call (id int PRIMARY KEY, duration interval, billed_duration interval)",
         "INSERT INTO call VALUES (1, '90 seconds')"]


def make_cases(expression):
    return {
        "stored duration": [
            f"""DO $$ DECLARE billed interval; BEGIN
                  SELECT {expression} INTO billed FROM call WHERE id = 1;
                  UPDATE call SET billed_duration = billed WHERE id = 1;
                END $$""",
            ("SELECT billed_duration FROM call", ["00:01:30"])],
        "selected duration": [(f"SELECT {expression} FROM call", ["00:01:30"])],
    }


run_cases(make_cases("nullif(duration, interval '0')"),
          make_cases("CASE WHEN duration <> interval '0' THEN duration END"), SETUP)
