"""OVL4, promises LIM9 and LIM7: an overload of batch reads completes the capacity.

Trigger: on 4 nodes with 1 GiB each and default settings, reads of 200 rows of 2 KB rise from 200 to
4,000 a second. A separate client reads and writes single rows. Control: the rate stays at 200.
"""

import statistics

from reproductions.common import require, run_reproduction
from reproductions.overload.support import (BatchLoad, Probe, SmallHost, fill_item_table,
                                            get_most_common_message, list_failures, start_cluster)

ROW_COUNT = 50_000
BASE_RATE = 200
BASE_SECONDS = 4
OVERLOAD_SECONDS = 12
MAX_FAILED_PERCENT = 10


def check_promise(directory, is_control):
    with start_cluster(directory, network=SmallHost(4 << 30)) as cluster:
        fill_item_table(cluster, ROW_COUNT, note_bytes=2000)
        probe = Probe(cluster)
        rates = [BASE_RATE] * BASE_SECONDS + [BASE_RATE if is_control else 4000] * OVERLOAD_SECONDS
        reader = BatchLoad(cluster, rates, ROW_COUNT, key_count=200, client_count=50)
        counts = reader.wait_for_counts()
        calls = probe.list_calls(reader.start_time + BASE_SECONDS, reader.start_time + len(rates))
    print(f"batch reads in each second: {counts}; most common error of the single-row calls: "
          f"{get_most_common_message(calls)}")
    require(statistics.mean(counts[:BASE_SECONDS]) > 0.7 * BASE_RATE, "the base rate is too high")
    rate = statistics.mean(counts[BASE_SECONDS + 2:])
    failed_percent = 100 * len(list_failures(calls)) / len(calls)
    return (
        rate >= BASE_RATE / 2 and failed_percent <= MAX_FAILED_PERCENT,
        f"expected at least {BASE_RATE // 2} batch reads a second and at most "
        f"{MAX_FAILED_PERCENT}% failed single-row calls; got {rate:.0f} and {failed_percent:.0f}%")


run_reproduction(check_promise)
