"""API5: for_each_row runs its body for each row up to max_row_count, or the program is refused
(TX13, P3).

One program validates a tariff with expect_result, and debits the 40,000 accounts of a list in a
loop whose max_row_count is 40,000. Control: the program has no expect_result.
"""

from reproductions.common import run_reproduction
from reproductions.library.support import check_loop

run_reproduction(lambda directory, is_control: check_loop(
    directory, "no_validation" if is_control else "one_validation", 40_000))
