"""OVL5, promise LIM9: an overload of medium requests completes the capacity.

Trigger: one client's reads of 1,200 rows of 2 KB rise from 50 to 600 a second, on nodes with 16 GiB
each and default settings. Control: the rate stays at 50.
"""

import statistics

from reproductions.common import require, run_reproduction
from reproductions.overload.support import BatchLoad, SmallHost, fill_item_table, start_cluster

ROW_COUNT = 50_000
BASE_RATE = 50
BASE_SECONDS = 4
OVERLOAD_SECONDS = 12


def check_promise(directory, is_control):
    with start_cluster(directory, network=SmallHost(64 << 30)) as cluster:
        fill_item_table(cluster, ROW_COUNT, note_bytes=2000)
        rates = [BASE_RATE] * BASE_SECONDS + [BASE_RATE if is_control else 600] * OVERLOAD_SECONDS
        counts = BatchLoad(cluster, rates, ROW_COUNT, key_count=1200,
                           client_count=1).wait_for_counts()
    print(f"reads in each second: {counts}")
    require(statistics.mean(counts[:BASE_SECONDS]) > 0.7 * BASE_RATE, "the base rate is too high")
    rate = statistics.mean(counts[BASE_SECONDS + 2:])
    return (rate >= BASE_RATE / 2,
            f"expected at least {BASE_RATE // 2} reads a second, half of the "
            f"rate before the overload; got {rate:.1f}")


run_reproduction(check_promise)
