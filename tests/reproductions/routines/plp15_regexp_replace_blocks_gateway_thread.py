"""PLP15. SQL23, SQL32, FN8: a slow statement obeys its timeout, and other sessions run meanwhile.

The backtracking limit applies to each match of regexp_replace with the flag g, and the loop neither
yields nor checks the timeout. Grouping the digits of a text of 20 KB stops all sessions of the
gateway's thread for about 10 s, with statement_timeout = 1 s. The control has 200 digits.
"""
# Known issue: expected to fail.

from reproductions.routines.support import check_responsiveness, run_reproduction

PATTERN = r"(\d)(?=(\d{3})+$)"


def check_promise(environment):
    digit_count = 200 if environment.is_control else 20_000
    return check_responsiveness(
        environment,
        rf"SELECT length(regexp_replace(repeat('1', {digit_count}), '{PATTERN}', '\1,', 'g'))")


run_reproduction(check_promise)
