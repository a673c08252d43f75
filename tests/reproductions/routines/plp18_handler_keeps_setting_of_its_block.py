"""PLP18. FN6, FN1: an exception handler undoes the effects of its block.

A set_config in the failed block stays in force, so the session's later statements use that zone.
The control does not call set_config.
"""

from reproductions.routines.support import run_cases


def make_cases(statement):
    return {"zone after the handler": [
        f"DO $$ BEGIN {statement}; RAISE 'failed'; EXCEPTION WHEN OTHERS THEN NULL; END $$",
        ("SELECT timestamptz '2024-01-31 23:30+00'::date, current_setting('TimeZone')",
         ["2024-01-31|UTC"])]}


run_cases(make_cases("PERFORM set_config('TimeZone', 'Asia/Tokyo', false)"), make_cases("NULL"))
