"""OVL7, promises LIM9 and TX21: an overload of conflicting writes completes the capacity.

Trigger: one client's transactions, each of which upserts 30 of 300 small rows, rise from 80 to
8,000 a second. The settings are the defaults. Control: the rate stays at 80.
"""

import statistics

from reproductions.common import require, run_reproduction
from reproductions.overload.support import BatchLoad, fill_item_table, list_views, start_cluster

ROW_COUNT = 300
BASE_RATE = 80
BASE_SECONDS = 4
OVERLOAD_SECONDS = 15


def check_promise(directory, is_control):
    with start_cluster(directory) as cluster:
        fill_item_table(cluster, ROW_COUNT, note_bytes=20)
        rates = [BASE_RATE] * BASE_SECONDS + [BASE_RATE if is_control else 8000] * OVERLOAD_SECONDS
        counts = BatchLoad(cluster, rates, ROW_COUNT, key_count=30, client_count=1,
                           kind="write").wait_for_counts()
        retry_count = cluster.sum_metric("attempt_retries_total")
        print(f"commits in each second: {counts}; {retry_count} retried attempts; "
              f"{len(list_views(cluster)) - 1} view changes")
    require(statistics.mean(counts[:BASE_SECONDS]) > 0.7 * BASE_RATE, "the base rate is too high")
    rate = statistics.mean(counts[BASE_SECONDS + 2:])
    return (rate >= BASE_RATE / 2,
            f"expected at least {BASE_RATE // 2} commits a second, half of the "
            f"rate before the overload; got {rate:.1f}")


run_reproduction(check_promise)
