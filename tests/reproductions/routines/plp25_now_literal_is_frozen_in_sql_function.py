"""PLP25. FN1, TX20: the literal 'now' in the body of a function in SQL is the time of each call.

The gateway caches the body's plan for all sessions of its thread, so the function returns the time
of its first call, also in later connections. The control uses now().
"""

from reproductions.routines.support import run_cases


def make_cases(current_time):
    return {
        "first connection": [
            "CREATE FUNCTION get_time() RETURNS timestamptz LANGUAGE sql "
            f"AS $$ SELECT {current_time} $$", ("SELECT get_time() = now()", ["t"]),
            "SELECT pg_sleep(1)"],
        "current time in a later connection": [("SELECT get_time() = now()", ["t"])],
    }


run_cases(make_cases("'now'::timestamptz"), make_cases("now()"))
