"""PLP47. FK5, SQL2: a partial unique index whose predicate names its table permits inserts.

The predicate is `line.state = 'active'`. The control omits `line.`.
"""

from reproductions.routines.support import SUCCESS, check_cases, run_reproduction


def check_promise(environment):
    column = "state" if environment.is_control else "line.state"
    return check_cases(environment, {"a qualified predicate": [
        "CREATE TABLE line (id int PRIMARY KEY, msisdn text, state text)",
        f"CREATE UNIQUE INDEX active_line ON line (msisdn) WHERE {column} = 'active'",
        ("INSERT INTO line VALUES (1, '4915', 'active'), (2, '4915', 'closed')", SUCCESS),
        ("INSERT INTO line VALUES (3, '4915', 'active')", "23505")]})


run_reproduction(check_promise)
