"""PLP45. SQL32, VIEW1: planning obeys statement_timeout, and other sessions run meanwhile.

Each of 7 views is the UNION ALL of three queries of the previous one, and the table has one row.
The control has 3 levels.
"""
# Known issue: expected to fail.

from reproductions.routines.support import check_responsiveness, run_reproduction


def check_promise(environment):
    connection = environment.connect()
    connection.execute("CREATE TABLE level0 (id int PRIMARY KEY, price int)",
                       "INSERT INTO level0 VALUES (1, 10)")
    depth = 3 if environment.is_control else 7
    for level in range(1, depth + 1):
        query = f"SELECT id, price FROM level{level - 1}"
        connection.execute(f"CREATE VIEW level{level} AS {query} WHERE id > 0 "
                           f"UNION ALL {query} WHERE id = 0 UNION ALL {query} WHERE id < 0")
    return check_responsiveness(environment, f"SELECT sum(price) FROM level{depth}")


run_reproduction(check_promise)
