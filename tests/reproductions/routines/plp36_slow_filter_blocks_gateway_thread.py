"""PLP36. SQL32, FN8: a slow statement obeys its timeout, and other sessions run meanwhile.

The gateway yields and checks the timeout only every 2,048 rows. A regular expression that takes
15 ms for each of 800 messages stops all sessions of the thread for about 10 s, with
statement_timeout = 1 s. The control uses a pattern that does not backtrack.
"""
# Known issue: expected to fail.

from reproductions.routines.support import check_responsiveness, run_reproduction


def check_promise(environment):
    environment.connect().execute(
        "CREATE TABLE message (sender int, id int, body text, PRIMARY KEY (sender, id))",
        "INSERT INTO message SELECT 1, id, repeat('ab ', 300) FROM generate_series(1, 800) id")
    pattern = "^x" if environment.is_control else r"(\w+ )+x"
    return check_responsiveness(
        environment, f"SELECT count(*) FROM message WHERE sender = 1 AND body ~ '{pattern}'")


run_reproduction(check_promise)
